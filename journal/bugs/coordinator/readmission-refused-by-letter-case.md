# A revoked member could not be readmitted beside a name in another letter case

Found by the `tools` tester (a model).

**Symptom.** After `revoke alder`, `invite Alder` was accepted, and `invite --replace alder` was then refused for good.

**Cause.** The names that `_refuse_similar_names` compares lacked the former members, whose neighbours may still consent to them.

**Fix.** They are among the known names, which protects them and allows their readmission.

**Test.** `test_former_member_keeps_its_name_in_any_letter_case`.
