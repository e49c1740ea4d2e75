# One meaning for a channel number

## Problem

Six small spreadsheets gave wrong channels without a message: `145,612500` became channels 145 and 612500, `450,125, 450,150` became
three channels, and Excel's 40549 for `1-6-11` became one. Separately, `450` (MHz) and a neighbour's `450000` (kHz) were solved on one
frequency, and 3.55 GHz in Hz does not fit into 31 bits.

## The band plan

| Option | Outcome |
| --- | --- |
| Frequencies in documents and on the wire | Not built. It changes every public format and the 31-bit channel sets. |
| A built-in unit when no plan is published | Not built. A neighbour who writes bare kHz recreates the fault. |
| A published map `origin_hz + n * unit_hz` with valid bands | Chosen. Every rule type is invariant under it, so the solver is unchanged. |

Only new and changed entries are checked. Checking the whole document would stop an operator from declining a constraint, or from
correcting one cell at a time, after a plan appears. The cost is that old entries outside the plan stay in force, so the status lists them.
A bare distance in the wrong unit cannot be detected; the commands print distances as frequencies so that a person can.

`validate` has no agent. Refusing frequencies there would make a planner's first command fail, so it assumes the coarsest exact unit and
says so. `apply` never assumes one.

## Commas and spaces

Strictly, `36,40` is also 36.40 and `149,153,157` also one number. Refusing all such text would refuse most lists that 0.2.0 documents.
`model/separators.py` instead builds the other readings and refuses if one is plausible. Three ascending groups are a list unless the last
is a multiple of 25, because frequencies in Hz on common rasters are. Two cases remain: `87,95` meant as MHz without a unit, and a
nine-digit number off every raster. Under a band plan both are refused unless their parts are valid channels.

- Letting the plan pick the one valid reading was rejected: the same file would change its meaning when a band is added.
- A group with a leading zero seemed to prove one number. A randomised test found `438 000 438 025`, which is two. Only runs of fewer
  than 12 digits are joined now.
- NFKC would fold full-width text in one call, but it also turns a footnote's `11¹` into 111. A table folds only the full-width block.
- Excel stores a typed `100,104` as 100104 with a thousands format, so a workbook's number keeps its separators and is refused.

## Workbooks

openpyxl reads either formulas or saved values, and a formula without a saved value looks like an empty field, which would drop a lock.
Reading both always took 1.7 s for 5,000 rows and 16.0 s for 50,000 (one run). Reading formulas only when a blank field is present
takes 0.9 s and 8.2 s (medians of three, worst 1.0 s and 9.1 s). A sheet with styled blank fields still costs both passes.

306 generated variants of six sample files gave no misread number. They showed that a sheet of prose must be skipped, and that scientific
notation needs its own message. It stays refused, because a CSV export holds the rounded digits.

## Number formats, layouts and directions

A workbook's distance shown as `5.000`, or as `1 MHz` through its number format, was read as a number of channels, and solved. The name `007` became `7`.
The common cause was reading the stored value and not what the planner sees.

| Option | Outcome |
| --- | --- |
| Read the displayed text, with a format library | Not built. Display rounds: 409.7625 under `0.00` is 409.76, which may be another channel. |
| Refuse every format but General | Not built. Most planners format their frequency columns. |
| The exact value, with the format's zeros, scaling and literal text | Chosen. The CSV rules then apply unchanged. Conditions and text between digits are refused. |

- XlsxWriter stores 0 for a formula and sets `fullCalcOnLoad`. openpyxl defaults that attribute to true when it is absent, so the file's XML is
  searched. Only a zero is distrusted: a writer that stores another value has calculated it.
- Rounding errors: rounding to 12 significant digits fails on differences (3550.0125 - 3550 has an error in the 11th). The tolerance is absolute, 0.01 Hz.
- A range's end may lie less than one step outside a band. Any end would have let `409.75-4099` take a whole other band silently.
- Repeated names and unnamed columns are joined only where each field is one channel. `north,1-5` and `north,7` remain a duplicate.
- A direction could have been a signed distance. `+0.6` typed into a spreadsheet is stored as 0.6, which already means either side, so it is a field,
  and an unsigned offset beside a negative one is refused.
