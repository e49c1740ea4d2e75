# A coordinator that returns with an old disk

## Problem

In 0.2.0, a coordinator whose whole directory was replaced by an older copy decided epochs 2, 3 and 4 again, while an offline
member held other epochs with those numbers. It also accepted a member that had been revoked after the copy. `last-epoch` and
`revocations.json` cannot help, because they are rolled back with the registry.

## Epoch numbers

| Option | Outcome |
| --- | --- |
| Wait for every member, or a majority, before deciding | Rejected. Some member is always offline, and only the few agents of a change know its epoch. A member that enrolled after the copy is not even known. |
| Add a fixed gap at each start | Rejected. Two starts from the same copy add the same gap. |
| A random jump at each start | Rejected. Numbers are then unique, but a later epoch can have a lower one. |
| A floor from the clock at each term | Chosen. The clock is the only state that a disk's rollback leaves alone. |

The floor is the cooperative's age in milliseconds. The origin is in the authority's certificate, so it survives an empty
registry and a rotation. The price is that numbers jump at every change of leader: by 86 million for each day since the last.
The driver keeps a term below 1,000 epochs a second.

A clock that was 30 days ahead at the start of a term would leave the epochs ahead of the floor, and so unprotected, for 30 days.
The leader therefore stores an offset as soon as it sees an epoch at or above the floor.

Wrong guess: the first version exempted every registry without an epoch, so a disk that was copied before epoch 1 gave that
number twice. The offline copy that `init` asks for has no registry at all, so an empty registry starts at 1 only on the
cooperative's first day. On that day, it looks new until a member with an epoch connects.

## Revocations

Every agent keeps the revocations, signed by the authority, and presents those that a replica lacks before it registers. Two
further faults appeared while testing this:

- The old registry still held the revoked member's invitation. Joining again gave a generation from the current time, above the
  revocation. An invitation now fixes its generation when it is created.
- A revocation is one number for both a removal and a replaced key. A registry that relearnt it removed the member in both cases,
  which drops the constraints of a live, offline operator. A separate flag would have changed the stored file, the signed statement and
  the merge by maximum, so the lowest bit carries it: odd is a removal. Revocations of 0.2.0 have a random lowest bit. Their old key is
  refused either way, and the bit matters only to a registry that has lost the revocation.

## A former member's name

Documents consent to names. The options for a name that is invited again:

| Option | Outcome |
| --- | --- |
| Neighbours' agents delete their consent | Rejected. It edits documents without their owners, an offline neighbour does so late, and `apply` of an old file undoes it. |
| Consent records the holder's generation | Rejected. Files and spreadsheets have no such field, so they would still consent to whoever holds the name. |
| A name never passes to another operator | Chosen. `invite` refuses it, and `--replace` states that the holder is the same, as it does for a current member. |

A name whose invitation was withdrawn before anyone joined stays free.
