# Withdrawing channels by a deadline

Status: built. [The manual](../../docs/operations.md#withdraw-channels-by-a-deadline) describes the behaviour.

## The problem

A plan with one wrong digit retuned 128 cells at once. The administrator needs a phase in which a plan can be taken back for free, and a time at which the channels are free for certain.

## Decisions

- **An announcement is a hard restriction that keeps each cell's present channel.** It travels with the band plan, so it survives the same losses, and no vote commits before its agent has heard of it.
- **Announcing and cancelling send the same bytes, whichever channels they name.** Every member answers with one vote, as for any plan.
- **A change that is saved meanwhile can depend on the announcement.** "No cell moves onto those channels" and "nothing that the coordinator receives depends on an announcement" cannot both
  hold for such a change, because its search has fewer channels. The administrator cannot cause such a save. If the member's own rules need an announced channel, the agent refuses the save and sends nothing.
- **The leader's clock starts the moves and ends the deadline**, each as a new version of the plan. An agent uses its own clock only after 30 s without a leader, so that a wrong clock switches off no connected member.
- **Going off is clearance's job.** A locked cell never moves, and its target stays, so no epoch and no message depends on a private cell that is left behind.

| Rejected | Why |
| --- | --- |
| Only clearance refuses announced channels | A target could move onto one, and its cell would wait until the start. |
| A soft preference in the search | It gives no guarantee, and the search's traffic would still depend on it. |
| `--dry-run` with counts | The administrator could test members' channels for free. |

## What the tests found

An announcement could end the refutation of a held move, which the coordinator saw. A proof that uses the band plan now stays while only the announcement changes.
Real processes showed six more faults, in `watch --stale-after`, in cancelling a plan that had also added channels, and in a frozen member's replacement. Each has a test.
