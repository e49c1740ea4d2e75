# Any terms under `accepted` bound the declarer

**Found by** a model. A neighbour wrote an offset under the name of another's separation. It bound, retuned that operator, and revealed its list.

**Cause.** Accepted terms that differed from the declared ones were assumed to be an earlier version of them.

**Fix.** The declarer stores a digest of the terms that each edit supersedes, until it removes the constraint, and sends those digests with its end. Only listed terms bind.
At an upgrade it lists what binds on its links. After a lost disk it takes the list from the neighbour's copy. A stored proof that used earlier terms is derived again.

**Cost.** One more entry in each end that declares or accepts, and 25 bytes and a name for each edit. A link keeps 256 edits besides the accepted ones. After the upgrade,
each agent commits its new ends once, without retuning. A link keeps the old rule, and so the bug, until both ends run 0.6.0.

**Rejected.** 0.5.0 would drop a new field of the declaration, so the two digests of a link would differ. The list therefore travels as a reserved item of `declined`.
If one end applied the new rule alone, the other would find the link violated. A new section of the document would break clients of 0.5.0, which refuse unknown fields.

**New cooperatives** started at feature level 5, so any member could install 0.5.0 to get the old rule. They now start at 6, and refuse agents and replicas of 0.5.0.
An empty registry that may replace a lost one still starts at 5, because the level cannot be lowered.

**Open at level 5.** Two defences of the declarer were considered, and neither was built. It cannot refuse a vote, because an acceptance that fits the channels in force commits without one.
If it ignored that neighbour's frames instead, an honest acceptance of removed terms would block every change of that neighbour that needs the declarer.

No change to the declarer can close it. Take one execution in which it edits distance 4 to 3, and one in which it always declared 3, and let the neighbour accept 4 in both.
An agent of 0.5.0 ignores the list, so it reads the same declaration in both. It commits without the declarer's vote, and lists distance 4 as bound. Any declared name allows that,
so the declarer could only declare nothing to such a neighbour. Feature level 6 refuses it instead. `test_neighbour_that_has_not_upgraded_binds_no_undeclared_terms` is the expected failure.

**Test.** `tests/core/test_superseded_terms.py::test_terms_that_were_never_declared_do_not_bind`.
