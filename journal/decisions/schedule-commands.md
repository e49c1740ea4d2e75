# A band plan command changes only the part of the schedule that it names

**Problem.** Two ordinary commands silently deleted an acknowledged [deadline](../bugs/coordinator/added-channel-drops-deadline.md) or [announcement](../bugs/coordinator/extension-drops-announcement.md). Reading the code for the same mistake gave four more: `--remove`, `--force`, publishing the plan in force again, and announcing again without `--deadline`.

**Decision.** The plan, the deadline and the announcement each have one setter. `describe_losses` compares the state before a request with the state after it, so no request can drop a time without a confirmation that lists it. The command and the leader call the same function.

| Question | Options | Choice |
| --- | --- | --- |
| Does restoring all withdrawn channels end the deadline? | End it if the plan has every channel of the plan before it (0.7.0). End it only if it covers nothing. Keep it. | Keep it. The first is the bug. The second cannot be known: cells may still be on channels that an earlier plan withdrew without a deadline, or that no plan ever had. The cost is one more command, `--cancel`, which now accepts a plan that has both sets. |
| Does a change of the plan in force keep the announcement? | Keep it. Drop it after asking. | Drop it after asking. Its start would withdraw the added channels again, or restore the removed ones. |
| An extension passes the announced start. | Drop the announcement, move its start, or refuse. | Refuse, and name both times. |
| An announcement is repeated without `--deadline`. | Keep the old deadline, or drop it after asking. | Ask. A kept deadline would switch off radios where 0.7.0's page says that none is. |
| `--cancel` for a withdrawal without a deadline. | Refuse (0.7.0), or store the previous plan for ever, or until the next publication. | The last. Refusing was tried first, but contradicts the operations page. With the second, one `--cancel` too many would reopen channels that were withdrawn years ago. |

**Check.** `tests/coordinator/test_schedule_model.py` runs 6,000 random commands against a model on plain sets. All its 20 seeds fail on 0.7.0.
