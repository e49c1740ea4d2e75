/*
 * The epoch protocol of src/chanmesh/core, for two agents that share one link.
 *
 *   spin -a epoch.pml && cc -O2 -DSAFETY -DNOREDUCE -o pan pan.c && ./pan -E
 *
 * Each agent has one cell with channels 0 and 1, and the link forbids the tuple (1, 1). The search is
 * abstracted away: an agent may hold any view of its neighbour and may believe it offline at any time. A vote
 * stays in the network until its attempt ends, which covers loss, duplication and reordering. Agents crash
 * and get an old disk back, and a deposed leader keeps running. Hashes are exact. Refutation, membership and
 * liveness are not modelled.
 *
 * `spin -DNO_X -a` removes safeguard X, and the search then finds a violation.
 */

#ifndef MAX_VOTES
#define MAX_VOTES 3
#endif
#ifndef MAX_ATTEMPTS
#define MAX_ATTEMPTS 2
#endif
#ifndef MAX_UPDATES
#define MAX_UPDATES 1 /* In flight at once, up to one for each agent. */
#endif
#ifndef MAX_TERM
#define MAX_TERM 1 /* 0 disables the change of leader. */
#endif
#ifndef MAX_OLD_DISKS
#define MAX_OLD_DISKS 1
#endif
#define NONE 0 /* Vote ids, attempts and decided epochs count from 1. */

typedef Vote {
    unsigned owner : 1;
    unsigned attempt : 3;
    bit channel;
    bit view;
    unsigned applied_epoch : 3; /* The newest epoch with which the vote was sent. */
    bit term;                   /* The newest term with which it was sent. */
    bit is_touched;             /* The link is in the digest. */
    bit is_bypass;              /* The vote carries `channel` as mail instead. */
    bit is_stored               /* The candidate is on its owner's disk. */
}

typedef MemberRecord {
    unsigned head_epoch : 3;
    unsigned vote_id : 3;
    unsigned mail_epoch : 3;
    bit mail
}

/* A leader's copy of the registry, with its tally. The current leader's copy is the registry. */
typedef Leader {
    unsigned epoch : 3;
    unsigned last_attempt : 3;
    bit is_open;
    byte tally[2];
    MemberRecord records[2]
}

typedef Update {
    bit is_sent;
    bit term;
    bit is_open;
    unsigned epoch : 3;
    unsigned last_attempt : 3;
    unsigned tallied_vote : 3;
    MemberRecord record
}

typedef Agent {
    unsigned applied_epoch : 3;
    unsigned vote_id : 3;
    bit channel;
    bit peer_channel;
    bit is_rejoining;
    bit term;
    unsigned current_vote : 3; /* Lost in a crash. */
    bit awaits_update          /* After a start on an old disk. A crash alone needs no such wait here. */
}

Vote votes[MAX_VOTES + 1];
Leader leaders[2];
Update updates[2];
Agent agents[2];
MemberRecord no_record;
byte vote_count, term;

/* Only the assertions read these. */
typedef Solution { byte channels[2] }
Solution decided[MAX_ATTEMPTS + 1];
byte decided_epoch, reported_epoch;
bit has_old_disk;

hidden byte i, id, first, second;

#define LEADER leaders[l]
#define AGENT agents[a]
#define UPDATE updates[a]
#define TALLIED(a) votes[LEADER.tally[a]]

/* coordinator/registry: every write and every message follows a transaction that compares the term. */
#ifdef NO_WRITE_FENCE
#define MAY_WRITE (l <= term)
#else
#define MAY_WRITE (l == term)
#endif
#ifdef NO_READ_FENCE
#define MAY_ANSWER (l <= term)
#else
#define MAY_ANSWER (l == term)
#endif

/* Tally.is_stale */
#ifdef NO_STALE_CHECK
#define IS_STALE(v) false
#else
#define IS_STALE(v) (votes[v].applied_epoch < LEADER.records[votes[v].owner].head_epoch)
#endif

/* Leader._handle_attempt_message */
#ifdef NO_ATTEMPT_CHECK
#define IS_FOR_OPEN_ATTEMPT(v) true
#else
#define IS_FOR_OPEN_ATTEMPT(v) (votes[v].attempt == LEADER.last_attempt)
#endif

#ifdef NO_TERM_CHECK
#define IS_FOR_THIS_TERM(v) true
#else
#define IS_FOR_THIS_TERM(v) (votes[v].term == l)
#endif

/* Tally.is_balanced. votes[NONE] touches nothing. */
#ifdef NO_BALANCE
#define IS_BALANCED true
#else
#define IS_BALANCED (TALLIED(0).is_touched == TALLIED(1).is_touched && (!TALLIED(0).is_touched \
    || (TALLIED(0).channel == TALLIED(1).view && TALLIED(0).view == TALLIED(1).channel)))
#endif

/* Tally.has_conflict */
#ifdef NO_CONFLICT_CHECK
#define HAS_CONFLICT false
#else
#define HAS_CONFLICT ((TALLIED(0).is_bypass && LEADER.tally[1]) || (TALLIED(1).is_bypass && LEADER.tally[0]))
#endif

inline copy_record(target, source) {
    target.head_epoch = source.head_epoch; target.vote_id = source.vote_id;
    target.mail_epoch = source.mail_epoch; target.mail = source.mail
}

inline drop_update() {
    UPDATE.is_sent = false; UPDATE.term = 0; UPDATE.is_open = false; UPDATE.epoch = 0; UPDATE.last_attempt = 0;
    UPDATE.tallied_vote = NONE; UPDATE.record.head_epoch = 0; UPDATE.record.vote_id = NONE;
    UPDATE.record.mail_epoch = 0; UPDATE.record.mail = 0
}

inline delete_candidates() {
    for (i : 1 .. MAX_VOTES) { votes[i].is_stored = votes[i].is_stored && votes[i].owner != a }
}

/* Clearing the votes that nothing can read again merges equal states. */
inline clear_dead_votes() {
#ifndef NO_ATTEMPT_CHECK
    for (i : 1 .. MAX_VOTES) {
        if
        :: !votes[i].is_stored && i != leaders[0].tally[0] && i != leaders[0].tally[1] &&
            votes[i].attempt < leaders[term].last_attempt + 1 - leaders[term].is_open ->
            votes[i].owner = 0; votes[i].attempt = NONE; votes[i].channel = 0; votes[i].view = 0;
            votes[i].applied_epoch = 0; votes[i].is_touched = false; votes[i].is_bypass = false;
            votes[i].term = 0
        :: else
        fi
    }
#endif
    skip
}

/* Ballot.cast_vote. Ids grow, so they also serve as the vote order. */
inline cast_vote(number, new_channel, new_view, is_alone) {
    vote_count++; id = vote_count;
    votes[id].owner = a; votes[id].attempt = number; votes[id].applied_epoch = AGENT.applied_epoch;
    votes[id].channel = new_channel; votes[id].view = new_view; votes[id].is_stored = true;
    votes[id].is_bypass = is_alone; votes[id].term = AGENT.term;
    votes[id].is_touched = !is_alone &&
        (AGENT.is_rejoining || new_channel != AGENT.channel || new_view != AGENT.peer_channel);
    AGENT.current_vote = id
}

/* Ledger.decide_solved */
inline decide_epoch() {
    LEADER.epoch++; LEADER.is_open = false;
    first = (LEADER.tally[0] -> TALLIED(0).channel : decided[LEADER.epoch - 1].channels[0]);
    second = (LEADER.tally[1] -> TALLIED(1).channel : decided[LEADER.epoch - 1].channels[1]);
    assert(!(first && second)); /* P1 */
    assert(LEADER.epoch > decided_epoch ||
        (decided[LEADER.epoch].channels[0] == first && decided[LEADER.epoch].channels[1] == second)); /* P2 */
    decided[LEADER.epoch].channels[0] = first; decided[LEADER.epoch].channels[1] = second;
    decided_epoch = (LEADER.epoch > decided_epoch -> LEADER.epoch : decided_epoch);
    for (i : 0 .. 1) {
        if
        :: LEADER.tally[i] ->
            LEADER.records[i].head_epoch = LEADER.epoch; LEADER.records[i].vote_id = LEADER.tally[i];
            LEADER.records[i].mail_epoch = 0; LEADER.records[i].mail = 0
        :: else
        fi
    }
    for (i : 0 .. 1) {
        if
        :: TALLIED(i).is_bypass ->
            LEADER.records[1 - i].head_epoch = LEADER.epoch; LEADER.records[1 - i].mail_epoch = LEADER.epoch;
            LEADER.records[1 - i].mail = TALLIED(i).channel
        :: else
        fi
    }
    LEADER.tally[0] = NONE; LEADER.tally[1] = NONE; clear_dead_votes()
}

/* CommittedState.apply_update */
inline apply_update() {
    id = UPDATE.record.vote_id;
    if
    :: id != NONE && votes[id].is_stored ->
#ifdef NO_VOTE_ID
        /* Commit the newest candidate, whichever one the record lists. */
        for (i : 1 .. MAX_VOTES) { id = (votes[i].owner == a && votes[i].is_stored -> i : id) }
#endif
        AGENT.vote_id = UPDATE.record.vote_id; AGENT.channel = votes[id].channel;
        AGENT.peer_channel = votes[id].view; AGENT.is_rejoining = false
#ifndef NO_STORE_CHECK
    :: id != AGENT.vote_id && !votes[id].is_stored && !AGENT.is_rejoining ->
        assert(a == 0 && has_old_disk); /* P4: a crash alone never loses a listed vote. */
        AGENT.is_rejoining = true; AGENT.current_vote = NONE; delete_candidates()
#endif
    :: else
    fi;
#ifndef NO_MAIL
    if
    :: UPDATE.record.mail_epoch > AGENT.applied_epoch && !AGENT.is_rejoining ->
        AGENT.peer_channel = UPDATE.record.mail;
#ifndef NO_REBASE
        AGENT.current_vote = NONE /* Participation.on_committed_change */
#endif
    :: else
    fi;
#endif
    AGENT.applied_epoch = UPDATE.epoch; AGENT.awaits_update = false; AGENT.term = UPDATE.term;

    /* CommittedState._prune */
    for (i : 1 .. MAX_VOTES) {
        if
        :: votes[i].owner == a && votes[i].attempt <= UPDATE.last_attempt &&
            (!UPDATE.is_open || votes[i].attempt < UPDATE.last_attempt || i < UPDATE.tallied_vote) ->
            votes[i].is_stored = false
        :: else
        fi
    }

    /* Agent._collect_control_messages sends the current vote again, with the epoch and term now known. */
    if
    :: votes[AGENT.current_vote].is_stored ->
        votes[AGENT.current_vote].applied_epoch = UPDATE.epoch; votes[AGENT.current_vote].term = UPDATE.term
    :: else -> AGENT.current_vote = NONE
    fi;

    /* P2: the agent answers with the channel that the epoch decided. */
    assert(AGENT.is_rejoining || AGENT.channel == decided[UPDATE.epoch].channels[a]);
    reported_epoch = (UPDATE.epoch > reported_epoch -> UPDATE.epoch : reported_epoch);
    drop_update(); clear_dead_votes()
}

#define MAY_VOTE(number) (!AGENT.awaits_update && vote_count < MAX_VOTES && number <= leaders[term].last_attempt)

proctype agent(bit a) {
    byte number, choice;
    do
    :: d_step { UPDATE.is_sent && UPDATE.epoch >= AGENT.applied_epoch -> apply_update() }
    :: atomic {
        MAY_VOTE(1) ->
        /* A delayed frame may name any attempt so far. */
        select (number : 1 .. leaders[term].last_attempt);
        select (choice : 0 .. 3);
        d_step {
            /* Agent._has_undecided_vote */
            first = false;
            for (i : 1 .. MAX_VOTES) {
                first = first || (votes[i].owner == a && votes[i].is_stored && votes[i].attempt != number)
            }
            if
            :: !first && choice < 3 -> cast_vote(number, choice / 2, choice % 2, false)
            :: !first && choice == 3 && !AGENT.is_rejoining && !AGENT.peer_channel ->
                cast_vote(number, 1 - AGENT.channel, AGENT.peer_channel, true)
            :: else
            fi;
            number = 0; choice = 0
        }
    }
    :: d_step { /* A crash. The boot id makes the agent ignore updates for its earlier start. */
        AGENT.current_vote != NONE || UPDATE.is_sent ->
#ifdef NO_VOTE_SYNC
        votes[AGENT.current_vote].is_stored = false;
#endif
        AGENT.current_vote = NONE; drop_update()
    }
    :: d_step { /* The disk of epoch 0 comes back, once. The agents are symmetric. */
        a == 0 && AGENT.current_vote == NONE && !UPDATE.is_sent && has_old_disk < MAX_OLD_DISKS && vote_count > 0 ->
        has_old_disk = true; AGENT.awaits_update = true; delete_candidates();
        AGENT.applied_epoch = 0; AGENT.vote_id = NONE; AGENT.channel = 0; AGENT.peer_channel = 0
    }
    od
}

inline receive_vote(v) {
    d_step {
        l == term && LEADER.is_open && v <= vote_count && IS_FOR_OPEN_ATTEMPT(v) && !IS_STALE(v) &&
            IS_FOR_THIS_TERM(v) && v > LEADER.tally[votes[v].owner] ->
        LEADER.tally[votes[v].owner] = v
    }
}

/* Leader._build_update. Any update may be the answer to a read of the latest epoch. */
inline send_update(receiver) {
    d_step {
        MAY_ANSWER && updates[0].is_sent + updates[1].is_sent < MAX_UPDATES ->
        assert(LEADER.epoch >= reported_epoch); /* P2 */
        updates[receiver].is_sent = true; updates[receiver].is_open = LEADER.is_open;
        updates[receiver].epoch = LEADER.epoch; updates[receiver].last_attempt = LEADER.last_attempt;
        updates[receiver].tallied_vote = LEADER.tally[receiver]; updates[receiver].term = l;
        copy_record(updates[receiver].record, LEADER.records[receiver])
    }
}

proctype leader(bit l) {
    do
    :: d_step { /* Opening an attempt abandons the previous one. */
        l == term && LEADER.last_attempt < MAX_ATTEMPTS ->
        LEADER.last_attempt++; LEADER.is_open = true; LEADER.tally[0] = NONE; LEADER.tally[1] = NONE;
        clear_dead_votes()
    }
    :: receive_vote(1)
    :: receive_vote(2)
    :: receive_vote(3)
#if MAX_VOTES > 3
    :: receive_vote(4)
#endif
    :: d_step {
        MAY_WRITE && LEADER.is_open && (LEADER.tally[0] || LEADER.tally[1]) && IS_BALANCED && !HAS_CONFLICT ->
        decide_epoch()
    }
    :: send_update(0)
    :: send_update(1)
    :: d_step { /* The lease expires. The new leader reads the registry and starts with an empty tally. */
        l == term + 1 && l <= MAX_TERM ->
        term++; LEADER.epoch = leaders[0].epoch; LEADER.last_attempt = leaders[0].last_attempt;
        LEADER.is_open = leaders[0].is_open;
        copy_record(LEADER.records[0], leaders[0].records[0]);
        copy_record(LEADER.records[1], leaders[0].records[1]);
#if !defined(NO_WRITE_FENCE) && !defined(NO_READ_FENCE)
        /* No enabled step reads the deposed leader's state again, so clearing it only merges equal states. */
        leaders[0].epoch = 0; leaders[0].last_attempt = 0; leaders[0].is_open = false;
        for (i : 0 .. 1) { leaders[0].tally[i] = NONE; copy_record(leaders[0].records[i], no_record) }
        skip
#endif
    }
    od
}

init {
    atomic {
        run agent(0); run agent(1); run leader(0); run leader(1)
    }
}
