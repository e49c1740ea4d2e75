# The new checks of names and styles refused ordinary files

Status: partly fixed.

Found by the `sheets` tester (a model). Release 0.7.0 read all three.

**Symptom.** A new `north-01` was called a converted form of the saved `1001-1`. Grey row banding refused a white header. Site codes such as `Dub-01` are refused as dates.

**Cause.** Any two numbers counted as a possible date. A conditional format is taken to apply to every field of its range. `dub` abbreviates a Czech month.

**Fix.** A saved name whose first number is neither a day nor a year is no date. A header that a condition can only make faint is read.

**Open.** `Dub-01` is still refused as a new name without an apostrophe. A workbook's string proves nothing, because it may come from a CSV file that a spreadsheet wrote, and a refusal loses less than a converted name.

**Test.** `test_saved_name_that_is_no_date_refuses_no_padded_name`, `test_conditional_format_that_can_hide_only_the_header_refuses_nothing`, and the expected failure `test_site_code_that_resembles_a_foreign_month_is_read`.
