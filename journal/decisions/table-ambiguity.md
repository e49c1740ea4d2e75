# Refusing ambiguous tables instead of reading their prose

Status: adopted.

## Problem

0.6.0 misread six kinds of ordinary table without a message. Each was `solved` on a wrong channel, or with a wrong distance.

| Input | 0.6.0 read |
| --- | --- |
| `1, 6, 11` with a footnote's superscript 1 | 1, 6 and 111 |
| A channel and a neighbour that are struck through | Both, as if they were valid |
| Two repeaters with one name, in separate rows | One cell with both frequencies |
| `6 GHz channels` 149 and 165, under a plan that numbers from 5 GHz | 5745 and 5825 MHz |
| The distance 1 below "Distancias en megahercios" | 12.5 kHz instead of 1 MHz |
| `27,55`, without a band plan | Two channels |

The reader already knew the units of four languages, and each report had added a spelling.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| Styles | Drop struck-through runs and superscripts | Rejected. Tables are merged, so a struck row could mean "delete" or "skip", and `10³` is no footnote. |
| | Refuse them in the columns that are read | Chosen. It also covers whole cells, text in its background's colour, the number format `;;;`, and conditional formats, which a workbook stores unevaluated. |
| Titles | More spellings | Rejected: the list has no end. |
| | Refuse a bare distance only beside frequencies | Not enough. A table of rules is often applied alone, so nothing is beside it. |
| | Also refuse it below any title, if there is a band plan | Chosen. The check of a title's step was deleted. `distance (channels)` states the other reading. |
| Repeated names | Refuse rows that differ in any skipped column | Rejected: it refuses every list with a row number or a note for each channel. |
| | Refuse them unless they are adjacent, and report the others | Chosen. |
| A band in a header | The channel must be in the plan's band that is nearest to the name | Rejected. Under a plan with only 5745 to 5825 MHz, that band is also the nearest to 6 GHz. |
| | From 3% below the name to 20% above it | Chosen. It passes 5925 to 7125 MHz, 880 to 960 MHz and 3550 to 3700 MHz under their names. It refuses the uplink of "1800 MHz", whose header must then be renamed. |
| `27,55` | Refuse every pair of two-digit numbers | Rejected: `36,40` is a documented list. |
| | Refuse pairs that end in 5, from 26 MHz | Chosen at first. It left `27,56` and `27,50` as lists, so [a stricter rule](table-kinds.md) replaced it. |

## Cost

A file that 0.6.0 read correctly is now refused if it has distances in channels beside frequencies or below a title. The remedy is one header.

## Withdrawn channels

After a band plan withdrew a channel, 303 of 314 unchanged workbooks in a trial were refused, because the notation checked each frequency against the
plan alone. Each row is now read with its saved entry's channels as valid too. That includes ranges without a step, which would otherwise shrink and
be saved as an edit. Using the whole document's channels was rejected: a range in one cell would gain a channel that only another cell had.
