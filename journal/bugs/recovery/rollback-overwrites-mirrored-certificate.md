# A retired certificate or a replaced key overwrote the mirror's

Found by the `tools` and `operations` testers (models).

**Symptom.** After a rollback past a rotation, or a start of a replaced agent, the member was locked out, also after a restore.

**Cause.** A restore assumed the directory's credentials to be the later ones, and the mirror compared none.

**Fix.** Certificates are ranked by generation, authority and expiry. An agent that finds a later key in the mirror changes neither disk. The first version of the fix gave it that key, which would have turned a replaced agent into a duplicate of its successor.

**Test.** `tests/product/test_disk_damage.py::test_mirror_outlasts_each_fault_of_the_first_disk` with `roll back`, and `tests/product/test_copy_order.py::test_replaced_agent_neither_overwrites_nor_takes_the_key_of_its_successor`.
