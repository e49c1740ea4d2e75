# One rule for each kind of misread table

Status: adopted.

## Problem

Testers (models) found 23 more faults of files and commands in 0.7.0, and most were silent. Each earlier report had added a special case, and the
next file of the same kind passed it.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| Styles that openpyxl drops or rejects | Turn its warnings into errors | Rejected. A sparkline or a data validation would refuse the workbook, and an empty fill is no warning but an exception. |
| | Repair the stylesheet before loading it | Rejected: the list of values that it rejects has no end. |
| | Let it parse the package and the rows, and read the few style properties that decide what is seen | Chosen. One function judges a cell's effective style, with theme and palette colours resolved. |
| Conditional formats | Evaluate their formulas | Rejected: that needs a spreadsheet. |
| | Refuse a field only if the format would change its reading | Chosen. |
| Hidden rows and sheets | Refuse them | Rejected. They are documented as read, and a filter hides rows that `--replace` must not remove. Hidden columns are refused. |
| Dates as names | Any number beside a word | Rejected: it refuses `12-top`. |
| | Babel's month names | Rejected: a new dependency for one list. |
| | Month names of about 20 languages, numeric and East Asian forms, and a comparison with the saved names | Chosen. Only the comparison finds `7` for `007`. A saved name needs no escape. |
| `NA` in `shared_with` | Nobody | Rejected: it is a valid operator name, and would withdraw consent on a guess. It is refused. |
| `27,56` without a band plan | A list if the two numbers are close | Rejected: another guess, and 27.28 MHz exists. |
| | Refuse every pair from 26, apart from Wi-Fi's 36 to 64 | Chosen. `36,40` is the documented example, and stays a list. |
| `7.600` kHz beside semicolons | Always refuse it | Tried. It refused `25.000` in a band of 2.5 MHz, which has one reading. The plan's width now decides. |

The first version checked every name against the saved document only. That lost the refusal of scientific notation while reading, where rounded
names would be joined as the rows of one cell, so that check stays there.

## Results

In 576 runs of `validate` over the earlier sample files, one result changed: a table of several columns under `--cell` is now refused. 112 rewritten
forms of a CSV file and a workbook gave the same results as before.

For 2,000 rows on one loaded core, in three alternating runs, reading a workbook took 0.21 to 0.34 s before and 0.21 to 0.27 s after. Building the
cells took 0.12 to 0.16 s before, and 0.16 to 0.19 s after.

## Cost

A list such as `27,30` needs a space without a band plan. A list under `--cell` that wraps over several lines, a hidden column that is read, and a
new name such as `NA` or `#south` are refused, each with its remedy. A date in a language outside the list is noticed only by its
leading zero or its script, beside the saved name that it came from.

## No bug

A first document whose cells are all private gets "Fits as things are", and not "Fits by itself". No neighbour can constrain such a cell, so the answer
is exact. The guide's row was wrong, and was corrected.
