# Free channels, ordinary files, uploads and installed services

Status: adopted.

## Problem

In a user trial, a refuted operator learnt whom to call but not which channel was free. A three-cell sheet took four runs, each of which reported one error.
The page could neither load nor export a table, and the wheel had no unit files.

## Free channels

| Option | Outcome |
| --- | --- |
| Ask the neighbours, as a what-if does | Rejected. Each question shows them channels of the list, and spends their budget. |
| Use the refutation's proof | Rejected. It names constraints, and not the neighbours' present channels. |
| Evaluate the committed links | Chosen. It sends nothing, and takes 9 ms on a hub with 5,000 constraints. |

An own constraint counts before its neighbour consents, if the neighbour's channel is known. Otherwise it is listed as not checked, and no channel is
called unblocked without that remark. Free channels are bands, so the answer does not grow with the band plan. The first version gave no blockers just
after a refuted first document, because the neighbours create their links a second later. The request now waits for them, as a what-if does.

## Files

- Errors are collected for each field, row and file, up to 200. A cell with an error still counts as existing, or each rule that names it would add a false error.
  If a header cannot be read, the values of the other tables are not parsed, for the same reason.
- The count comes after the errors, so a message still starts with the file's name.
- Two columns that are both mapped to `channels` could be a range or a list. They are a range only if their headers name a lower and an upper end.
- `10/14/18/22` is a list. `1/6/11` may be a date, and `451.1/456.1` a duplex pair, so both are refused with that reason.
- A layout is saved only on request. Remembering it by file name would change the meaning of a later command invisibly. The page does remember its choices,
  because it shows them beside each preview.

## Upload

Parsing in the browser would need a second reader with the same refusals. `POST /tables` instead converts the files to a merge patch of the saved
revision. The page previews and saves that patch through the existing what-if and write requests, with `If-Match`, so every guard on consent applies.
Converting 5,000 rows takes 0.56 s, and 1.6 s with the what-if of a change to each of them.

## Services

`install-service` takes its options from the `agent` and `watch` commands themselves, so a new setting needs no second definition. It only writes units:
running `systemctl` would need detection and fallbacks, and could start a second agent. Only system units confine the agent, because a user's service manager
needs user namespaces for that. The tests run each unit's command and `systemd-analyze verify`. No unit has run under systemd itself.
