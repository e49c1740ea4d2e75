# The name `101.001` became the new cell `101001`

Found by the `sheets` tester (a model), with LibreOffice in the German locale.

**Symptom.** The table was applied with both new cells beside the saved ones.

**Cause.** A period or a comma in a saved name was only read as a decimal mark.

**Fix.** A saved name with groups of three digits also has the form without its separators.

**Test.** `test_other_form_of_a_saved_name_is_refused_unless_the_table_has_both`.
