/*
 * The commit rule (core/leader/commit.py, core/agent/attempt/vote_builder.py, core/agent/storage/replay.py).
 *
 *   spin -a commit.pml && cc -O2 -DSAFETY -DNOREDUCE -o pan pan.c && ./pan -E
 *
 * Three agents form a chain, with agent 1 as the hub. Each of the four link ends has a cell with channels 0
 * and 1, and both links forbid (1, 1). The search is abstracted away: an agent may hold any view of a
 * neighbour, and may bypass it or believe it absent at any time. Any votes of distinct agents may form an
 * attempt, and a vote stays in the network for ever, which covers loss, duplication and reordering. Agents
 * lag behind their logs, and an agent or the leader crashes. Hashes are exact. An epoch commits one attempt,
 * because the leader checks the attempts of a batch one after the other.
 *
 * `spin -DNO_X -a` removes safeguard X, and the search then finds an invalid epoch or link.
 */

#ifndef MAX_VOTES
#define MAX_VOTES 3
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 3
#endif
#ifndef MAX_CRASHES
#define MAX_CRASHES 1
#endif
#ifndef MEMBERS
#define MEMBERS 3 /* Bit a: agent a is in force at the start. The others join, and create their links. */
#endif

/* A mask has bit e for link end e. Ends 0 and 1 form one link, and ends 2 and 3 the other. */
#define HAS(mask, e) (((mask) >> (e)) & 1)
#define ENDS(a) ((a) == 0 -> 1 : ((a) == 1 -> 6 : 8))
#define MIRROR(mask) ((((mask) & 5) << 1) | (((mask) & 10) >> 1))
#define MERGE(old, new, mask) (((old) & ~(mask)) | ((new) & (mask)))
#define NONE 0 /* Votes count from 1. `votes[NONE]` lists no link. */

typedef Vote {
    unsigned owner : 2;
    unsigned applied_epoch : 3; /* The newest with which the vote was sent. */
    bit is_locking;
    bit is_live;                /* Its agent sends it again after applying further epochs. */
    bit is_committed;
    unsigned values : 4;
    unsigned views : 4;         /* The other ends' tentative channels. */
    unsigned listed : 4;
    unsigned has_digest : 4;
    unsigned sealed : 4;
    unsigned absent : 4;
};

typedef Store {
    unsigned applied_epoch : 3;
    bit is_in_force;
    unsigned values : 4;
    unsigned linked : 4;
    unsigned own_ends : 4;
    unsigned peer_ends : 4;
};

typedef Epoch {
    byte vote[3];
    unsigned joint : 4;
    unsigned updated : 4;       /* The ends that receive a sealed update. */
    unsigned updates : 4;
};

Vote votes[MAX_VOTES + 1];
Store agents[3], disks[3];
Epoch entries[MAX_EPOCH + 1];
byte vote_count, crash_count, epoch;
byte in_force;                  /* The ends of the operators in force. */
byte channels;                  /* What the agents will report for the latest epoch. */
byte head_epochs[3], floors[3], state_versions[3], link_versions[4];
byte agent, values, views, created, chosen[3];
hidden byte i, e, v, listed, digests, sealed, absent, own, seen, joint, locked, touched, is_valid;

inline copy_store(target, source) {
    target.applied_epoch = source.applied_epoch;
    target.is_in_force = source.is_in_force;
    target.values = source.values;
    target.linked = source.linked;
    target.own_ends = source.own_ends;
    target.peer_ends = source.peer_ends
}

inline choose_subset(subset, mask) {
    if
    :: subset = 0
    :: (mask) != 0 -> subset = mask
    :: (mask) == 6 -> subset = 2
    :: (mask) == 6 -> subset = 4
    fi
}

inline cast_vote() {
    select(agent : 0 .. 2);
    choose_subset(values, ENDS(agent));
    choose_subset(created, ENDS(agent) & ~agents[agent].linked);
#ifdef NO_GUARD
    choose_subset(views, agents[agent].linked | created);
#else
    choose_subset(views, (agents[agent].linked | created) & ~values);
#endif
    d_step {
        vote_count++;
        v = vote_count;
        touched = agents[agent].linked & (values ^ agents[agent].own_ends);
        absent = ENDS(agent) & ~agents[agent].linked & ~created;
        votes[v].owner = agent;
        votes[v].applied_epoch = agents[agent].applied_epoch;
        votes[v].is_locking = (!agents[agent].is_in_force || values != agents[agent].values);
        votes[v].is_live = true;
        votes[v].values = values;
        votes[v].has_digest = created | (touched & (views ^ agents[agent].peer_ends));
        votes[v].views = views & votes[v].has_digest;
#ifdef NO_BYPASS_CHECK
        votes[v].sealed = touched;
#else
        votes[v].sealed = touched & ~(values & agents[agent].peer_ends);
#endif
        votes[v].absent = (agents[agent].is_in_force -> 0 : absent);
        votes[v].listed = created | touched | votes[v].absent;
#ifndef NO_MISSING_LINK_WRITE
        votes[v].listed = votes[v].listed | (absent & (values ^ agents[agent].values));
#endif
#if MAX_CRASHES
        copy_store(disks[agent], agents[agent]);
#endif
        agent = 0; values = 0; views = 0; created = 0
    }
}

inline choose_vote(a) {
    do
    :: chosen[a] < vote_count -> chosen[a]++
    :: chosen[a] == NONE || (votes[chosen[a]].owner == a && !votes[chosen[a]].is_committed) -> break
    :: else -> chosen[a] = NONE; break
    od
}

inline check_votes() {
    listed = 0; digests = 0; sealed = 0; absent = 0; own = 0; seen = 0; locked = 0;
    is_valid = (chosen[0] + chosen[1] + chosen[2] > 0);
    for (i : 0 .. 2) {
        v = chosen[i];
        listed = listed | votes[v].listed;
        digests = digests | votes[v].has_digest;
        sealed = sealed | votes[v].sealed;
        absent = absent | votes[v].absent;
        own = own | votes[v].values;
        seen = seen | votes[v].views;
        locked = locked | (votes[v].is_locking -> ENDS(i) : 0);
        is_valid = is_valid && (v == NONE || votes[v].applied_epoch >= floors[i]);
#ifndef NO_STATE_VERSION
        is_valid = is_valid && (!votes[v].is_locking || votes[v].applied_epoch >= state_versions[i]);
#endif
        for (e : 0 .. 3) {
            is_valid = is_valid && (!HAS(votes[v].listed, e) || votes[v].applied_epoch >= link_versions[e])
        }
    }
    joint = listed & MIRROR(listed);
#ifndef NO_CLOSURE
    is_valid = is_valid && !(digests & ~sealed & ~joint);
#endif
#ifndef NO_JOINT_DIGEST
    is_valid = is_valid && !(joint & ~digests);
#endif
#ifndef NO_BALANCE
    is_valid = is_valid && !(joint & digests & (seen ^ MIRROR(own)));
#endif
#ifndef NO_ABSENCE_CHECK
    is_valid = is_valid && !(MIRROR(absent) & in_force);
#endif
}

inline commit_votes() {
    epoch++;
    entries[epoch].joint = joint;
    entries[epoch].updated = MIRROR(sealed & ~joint) & in_force;
    entries[epoch].updates = MIRROR(own) & entries[epoch].updated;
    in_force = in_force | locked;
    channels = MERGE(channels, own, locked);
    for (i : 0 .. 2) {
        entries[epoch].vote[i] = chosen[i];
        votes[chosen[i]].is_committed = (chosen[i] != NONE);
#ifdef NO_LINK_ONLY_CANDIDATE
        channels = MERGE(channels, own, (chosen[i] != NONE -> ENDS(i) : 0));
#endif
        head_epochs[i] = (chosen[i] != NONE || (entries[epoch].updated & ENDS(i)) -> epoch : head_epochs[i]);
        state_versions[i] = ((locked & ENDS(i)) -> epoch : state_versions[i])
    }
    touched = 0;
#ifndef NO_OWN_LINK_VERSION
    touched = touched | listed;
#endif
#ifndef NO_PEER_LINK_VERSION
    touched = touched | MIRROR(listed);
#endif
    for (e : 0 .. 3) {
        link_versions[e] = (HAS(touched, e) -> epoch : link_versions[e])
    }
    assert((channels & 3) != 3 && (channels & 12) != 12)
}

inline apply_epoch(a) {
    agents[a].applied_epoch++;
    e = agents[a].applied_epoch;
    v = entries[e].vote[a];
    touched = entries[e].updated & agents[a].linked;
#ifndef NO_LINK_UPDATE
    agents[a].peer_ends = MERGE(agents[a].peer_ends, entries[e].updates, touched);
#endif
#ifdef NO_JOINT_LIST
    joint = votes[v].has_digest;
#else
    joint = votes[v].has_digest & (entries[e].joint | ~votes[v].sealed);
#endif
    agents[a].linked = agents[a].linked | joint;
    agents[a].peer_ends = MERGE(agents[a].peer_ends, votes[v].views, joint);
    agents[a].own_ends = MERGE(agents[a].own_ends, votes[v].values, votes[v].listed & agents[a].linked);
    agents[a].values = (votes[v].is_locking -> votes[v].values : agents[a].values);
    agents[a].is_in_force = agents[a].is_in_force | votes[v].is_locking;
    touched = touched | votes[v].listed;
    votes[v].is_live = false;
    for (i : 1 .. vote_count) {
        if
        :: votes[i].owner == a && votes[i].is_live ->
#ifndef NO_LINK_REBASE
            votes[i].is_live = !(votes[i].listed & touched);
#endif
#ifndef NO_STATE_REBASE
            votes[i].is_live = votes[i].is_live && !votes[v].is_locking;
#endif
            votes[i].applied_epoch = (votes[i].is_live -> e : votes[i].applied_epoch)
        :: else
        fi
    }
    /* The two ends hold the same link, on which the next bypass relies. */
    assert(e < epoch || agents[a].linked == (ENDS(a) & in_force & MIRROR(in_force)));
    assert(e < epoch || agents[a].own_ends == (channels & agents[a].linked));
    assert(e < epoch || agents[a].peer_ends == (MIRROR(channels) & agents[a].linked))
}

#define IS_BEHIND(a) (agents[a].applied_epoch < epoch)
#define CAN_CRASH(a) (crash_count < MAX_CRASHES && disks[a].applied_epoch < agents[a].applied_epoch)

inline crash_agent(a) {
    crash_count++;
    for (i : 1 .. vote_count) {
        votes[i].is_live = votes[i].is_live && votes[i].owner != a
    }
    copy_store(agents[a], disks[a])
}

/* The versions are not durable. */
inline crash_leader() {
    for (i : 0 .. 2) {
#ifndef NO_FLOOR
        floors[i] = head_epochs[i];
#endif
        state_versions[i] = 0
    }
    for (e : 0 .. 3) {
        link_versions[e] = 0
    }
    crash_count++
}

init {
    atomic {
        if
        :: channels = 0 :: channels = 1 :: channels = 2 :: channels = 4 :: channels = 5 :: channels = 6
        :: channels = 8 :: channels = 9 :: channels = 10
        fi;
        d_step {
            in_force = HAS(MEMBERS, 0) * ENDS(0) + HAS(MEMBERS, 1) * ENDS(1) + HAS(MEMBERS, 2) * ENDS(2);
            channels = channels & in_force;
            for (i : 0 .. 2) {
                agents[i].is_in_force = HAS(MEMBERS, i);
                agents[i].values = channels & ENDS(i);
                agents[i].linked = ENDS(i) & in_force & MIRROR(in_force);
                agents[i].own_ends = channels & agents[i].linked;
                agents[i].peer_ends = MIRROR(channels) & agents[i].linked;
                copy_store(disks[i], agents[i])
            }
            skip
        }
    }
    do
    :: atomic { vote_count < MAX_VOTES && epoch < MAX_EPOCH -> cast_vote() }
    :: atomic {
        epoch < MAX_EPOCH ->
        choose_vote(0);
        choose_vote(1);
        choose_vote(2);
        skip;
        d_step {
            check_votes();
            if
            :: is_valid -> commit_votes()
            :: else
            fi;
            chosen[0] = NONE; chosen[1] = NONE; chosen[2] = NONE
        }
    }
    :: d_step { IS_BEHIND(0) -> apply_epoch(0) }
    :: d_step { IS_BEHIND(1) -> apply_epoch(1) }
    :: d_step { IS_BEHIND(2) -> apply_epoch(2) }
    :: d_step { CAN_CRASH(0) -> crash_agent(0) }
    :: d_step { CAN_CRASH(1) -> crash_agent(1) }
    :: d_step { CAN_CRASH(2) -> crash_agent(2) }
    :: d_step { crash_count < MAX_CRASHES && epoch > 0 -> crash_leader() }
    od
}
