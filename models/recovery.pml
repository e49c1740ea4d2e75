/*
 * Recovery of one link after lost disks and lost registries (core/agent/recovery.py, core/leader/recovery.py).
 *
 *   spin -a recovery.pml && cc -O2 -DSAFETY -DNOREDUCE -o pan pan.c && ./pan -E
 *
 * Two members have one cell each, and their channels must differ. A member applies its log at any later time,
 * which also stands for being offline. A vote is one step, and needs an applied log: commit.pml and session.pml
 * justify that. A member's disk is replaced by an empty or an old one, and so is the registry. A silent
 * rollback of the registry looks like a change of leader.
 *
 * `spin -DNO_X -a` removes safeguard X, and the search then violates the assertion that names it.
 */

#ifndef MAX_EPOCH
#define MAX_EPOCH 4
#endif
#ifndef MAX_DISK_LOSSES
#define MAX_DISK_LOSSES 1
#endif
#ifndef MAX_REGISTRY_LOSSES
#define MAX_REGISTRY_LOSSES 1
#endif

/* Channels count from 1. An end has the bit DEFERRED while its revision in force defers or suspends the link. */
#define UNKNOWN 0
#define DEFERRED 4
#define CHANNEL(end) ((end) & 3)
#define CURRENT 0
#define UNREPORTED 1
#define LOST 2
#define OTHER (1 - i)

typedef Store {
    unsigned standing : 2;
    unsigned state_epoch : 3;
    unsigned channel : 3;
    unsigned peer_channel : 3;
    bit is_verified;
};

typedef Record {
    unsigned standing : 2;
    unsigned state_epoch : 3;
    unsigned channel : 3;        /* Only for the assertions and the fingerprint. The registry cannot read it. */
};

/* What the member has not applied yet, merged into one entry. */
typedef Log {
    unsigned channel : 3;
    unsigned peer_channel : 3;
    bit verifies;
    bit has_gap;
};

/* The digest of a member's last sync, which the leader holds in memory. */
typedef Digest {
    unsigned state_epoch : 3;
    unsigned channel : 3;
    unsigned peer_channel : 3;
};

Store stores[2], backups[2];
Record records[2];
Log logs[2];
Digest digests[2];
byte epoch = 1, disk_loss_count, registry_loss_count;
bool has_lost_disk[2];

/* After a silent rollback. */
bool is_unseen[2];               /* The member has not synced with the new leader. */
bool is_ahead[2];                /* Its store has applied a lost epoch. */
bool has_lost_vote[2];           /* Its store holds a vote that a lost epoch committed. */
bool lists_other[2];             /* Its result lists the other member as unverified. */

#define IS_APPLIED(n) (!is_unseen[n] && !logs[n].channel && !logs[n].peer_channel && !logs[n].verifies && \
                       !logs[n].has_gap)
#define IS_ANSWERING(n) (IS_APPLIED(n) && stores[n].standing == CURRENT)
#define CAN_VOTE(n) (IS_APPLIED(n) && stores[n].standing != UNREPORTED && epoch < MAX_EPOCH)
#define IS_BOUND(n) (!((stores[n].channel | stores[n].peer_channel) & DEFERRED))
#define IS_SOLVED(n) (IS_ANSWERING(n) && stores[n].is_verified && IS_BOUND(n) && !lists_other[n])
#define CAN_BOTH_VOTE (CAN_VOTE(i) && CAN_VOTE(OTHER) && stores[OTHER].standing == CURRENT)
#define HAS_DIGEST(n) (digests[n].channel && records[n].standing == CURRENT)
#define HAS_DIGESTED_LINK(n) (!logs[n].channel && stores[n].channel == digests[n].channel && \
                              stores[n].peer_channel == digests[n].peer_channel)

#ifdef NO_DIGEST_COMPARISON
#define ARE_DIGESTS_EQUAL true
#else
#define ARE_DIGESTS_EQUAL (digests[0].channel == digests[1].peer_channel && \
                           digests[1].channel == digests[0].peer_channel)
#endif
#ifdef NO_DIGEST_AGE_CHECK
#define IS_DIGEST_NEW(n) true
#else
#define IS_DIGEST_NEW(n) (digests[n].state_epoch == records[n].state_epoch)
#endif
#ifdef NO_REPORT_BEFORE_VERIFICATION
#define ACCEPTS_VERIFICATION(n) true
#else
#define ACCEPTS_VERIFICATION(n) (stores[n].standing == CURRENT)
#endif
#ifdef NO_PIN
#define IS_PINNED(n) false
#else
#define IS_PINNED(n) (!stores[n].is_verified && records[1 - (n)].standing != LOST)
#endif
#ifdef NO_COPY_AGE_CHECK
#define CAN_SEND_COPY(n) (stores[n].standing == CURRENT && stores[n].peer_channel)
#else
#define CAN_SEND_COPY(n) (IS_ANSWERING(n) && stores[n].peer_channel)
#endif
#ifdef NO_LISTING_AFTER_VOTE
#define MAY_HAVE_COMMITTED(n) false
#else
#define MAY_HAVE_COMMITTED(n) has_lost_vote[n]
#endif
#ifdef NO_LISTING_AFTER_RESTART
#define MAY_BE_OLD(n) false
#else
#define MAY_BE_OLD(n) has_lost_disk[n]
#endif

inline clear_log(n) {
    logs[n].channel = UNKNOWN; logs[n].peer_channel = UNKNOWN; logs[n].verifies = 0; logs[n].has_gap = 0
}

inline copy_store(target, source) {
    target.standing = source.standing; target.state_epoch = source.state_epoch;
    target.channel = source.channel; target.peer_channel = source.peer_channel;
    target.is_verified = source.is_verified
}

inline commit_channel(n, value) {
    records[n].standing = CURRENT; records[n].state_epoch = epoch; records[n].channel = value;
    logs[n].channel = value
}

inline select_channel(value, excluded) {
    if
    :: excluded != 1 -> value = 1
    :: excluded != 2 -> value = 2
    :: excluded != 3 -> value = 3
    fi
}

inline apply_log(i) {
    if
    :: logs[i].has_gap ->
        stores[i].state_epoch = (stores[i].standing == LOST -> 0 : stores[i].state_epoch);
        stores[i].standing = UNREPORTED;
#ifndef NO_LINK_INVALIDATION
        stores[i].is_verified = 0
#endif
    :: else ->
        if
        :: logs[i].channel ->
            stores[i].channel = logs[i].channel; stores[i].state_epoch = records[i].state_epoch;
            stores[i].standing = CURRENT
        :: else
        fi;
        stores[i].is_verified = stores[i].is_verified || logs[i].verifies && ACCEPTS_VERIFICATION(i);
        if
        :: logs[i].peer_channel && stores[i].is_verified -> stores[i].peer_channel = logs[i].peer_channel
        :: else
        fi
    fi;
    clear_log(i)
}

inline report_state(i) {
    if
#ifndef NO_STATE_COPY
    :: records[i].standing == UNREPORTED && stores[i].state_epoch >= records[i].state_epoch ->
        records[i].state_epoch = stores[i].state_epoch; records[i].channel = stores[i].channel
#endif
    :: else
    fi;
    records[i].standing = CURRENT;
#ifndef NO_STATE_COMPARISON
    records[i].standing = (stores[i].state_epoch == records[i].state_epoch && stores[i].state_epoch -> CURRENT : LOST);
#endif
    stores[i].standing = records[i].standing; stores[i].state_epoch = records[i].state_epoch;
    stores[i].peer_channel = (stores[i].standing == LOST -> UNKNOWN : stores[i].peer_channel)
}

inline keep_end(i, value) {
    epoch++;
    /* A neighbour with a verified link relies on the end in force: NO_COPY_AGE_CHECK, NO_FINGERPRINT. */
    assert(value == records[i].channel || !stores[OTHER].is_verified || logs[OTHER].has_gap);
    commit_channel(i, value)
}

inline move_alone(i, value) {
    epoch++;
    /* Nobody takes a channel that a neighbour was told to use, unless that neighbour's disk and the
       registry were both lost, or a deferral shows in its own result: NO_PIN. */
    assert(has_lost_disk[OTHER] && registry_loss_count || !IS_BOUND(i) ||
           !IS_ANSWERING(OTHER) && stores[i].is_verified || value != CHANNEL(stores[OTHER].channel));
    commit_channel(i, value);
#ifndef NO_LISTING_AFTER_COMMIT
    lists_other[i] = is_unseen[OTHER];
#endif
    logs[OTHER].peer_channel = (stores[i].is_verified -> value : logs[OTHER].peer_channel)
}

inline commit_link(i, value) {
    epoch++;
    commit_channel(i, value);
    logs[i].peer_channel = stores[OTHER].channel; logs[OTHER].peer_channel = value;
    logs[0].verifies = 1; logs[1].verifies = 1
}

/* The documents, which the model lacks, may allow no other channels. Both ends then keep theirs. */
inline suspend_link(i, value) {
#ifdef NO_SUSPENSION
    stores[i].standing = LOST; records[i].standing = LOST
#else
    value = stores[i].channel | DEFERRED; commit_link(i, value);
#ifdef NO_SUSPENSION_MARK
    logs[OTHER].peer_channel = CHANNEL(value)
#endif
#endif
}

/* A member whose disk and record are both lost comes into force without its offline neighbour. */
inline defer_link(i, value) {
    epoch++;
#ifdef NO_DEFERRAL
    commit_channel(i, value); logs[i].verifies = 1
#else
    commit_channel(i, value | DEFERRED)
#endif
}

/* The registry is empty, or with `is_restored` it is that of epoch 1. */
inline reset_registry(is_restored, new_standing) {
    for (i : 0 .. 1) {
        records[i].standing = new_standing; records[i].state_epoch = is_restored;
        records[i].channel = (is_restored -> i + 1 : UNKNOWN);
        digests[i].channel = UNKNOWN; clear_log(i)
    }
}

inline start_recovery(is_restored) {
    reset_registry(is_restored, UNREPORTED);
    for (i : 0 .. 1) {
        logs[i].has_gap = 1;
        is_unseen[i] = false; is_ahead[i] = false; has_lost_vote[i] = false; lists_other[i] = false
    }
}

inline roll_back_silently() {
    for (i : 0 .. 1) {
        is_unseen[i] = true; has_lost_vote[i] = logs[i].channel != UNKNOWN;
        is_ahead[i] = stores[i].state_epoch > 1 || stores[i].peer_channel != backups[i].peer_channel ||
                      !stores[i].is_verified
    }
    reset_registry(1, CURRENT)
}

inline connect_member(n) {
    if
    :: is_ahead[n] -> start_recovery(1)
    :: !is_ahead[n] && !stores[n].state_epoch -> is_unseen[n] = false; logs[n].has_gap = 1
    :: else ->
        is_unseen[n] = false; lists_other[1 - n] = false;
        lists_other[n] = is_unseen[1 - n] && (MAY_HAVE_COMMITTED(n) || MAY_BE_OLD(n))
    fi
}

active proctype cooperative() {
    byte i, value, peer_end;
    atomic {
        for (i : 0 .. 1) {
            stores[i].state_epoch = 1; stores[i].channel = i + 1; stores[i].peer_channel = 2 - i;
            stores[i].is_verified = 1; records[i].state_epoch = 1; records[i].channel = i + 1;
            copy_store(backups[i], stores[i])
        }
        i = 0
    }
    do
    :: atomic {
        if :: i = 0 :: i = 1 fi;
        if
        :: is_unseen[i] -> connect_member(i)
        :: !is_unseen[i] && !IS_APPLIED(i) -> apply_log(i)
        :: IS_APPLIED(i) && stores[i].standing == UNREPORTED -> report_state(i)
        :: IS_ANSWERING(i) && !stores[i].is_verified && stores[i].peer_channel ->
            digests[i].state_epoch = stores[i].state_epoch; digests[i].channel = stores[i].channel;
            digests[i].peer_channel = stores[i].peer_channel
        :: HAS_DIGEST(0) && HAS_DIGEST(1) && ARE_DIGESTS_EQUAL && IS_DIGEST_NEW(0) && IS_DIGEST_NEW(1) ->
            /* The leader confirms only the other's end in force: NO_DIGEST_AGE_CHECK, NO_DIGEST_COMPARISON. */
            assert(digests[i].peer_channel == records[OTHER].channel);
            logs[i].verifies = logs[i].verifies || HAS_DIGESTED_LINK(i)
        /* A change that fits the other end. An unverified link pins the own end, unless the other is lost. */
        :: CAN_VOTE(i) && stores[i].standing == CURRENT && !IS_PINNED(i) ->
            peer_end = (IS_BOUND(i) -> stores[i].peer_channel : UNKNOWN); select_channel(value, peer_end);
            value = value | stores[i].channel & DEFERRED; move_alone(i, value)
        /* A lost member keeps the end that it has copied from a neighbour that has applied its log. */
        :: CAN_VOTE(i) && stores[i].standing == LOST && CAN_SEND_COPY(OTHER) ->
            value = stores[OTHER].peer_channel; keep_end(i, value)
        /* Or it guesses that end, and the fingerprint confirms the guess. */
        :: CAN_VOTE(i) && stores[i].standing == LOST ->
            select_channel(value, UNKNOWN);
            if
#ifndef NO_FINGERPRINT
            :: value != records[i].channel
#endif
            :: else -> keep_end(i, value)
            fi
        /* An attempt in which both ends send everything and vote. */
        :: CAN_BOTH_VOTE && (!stores[i].is_verified || stores[i].channel & DEFERRED) ->
            peer_end = CHANNEL(stores[OTHER].channel); select_channel(value, peer_end); commit_link(i, value)
        :: CAN_BOTH_VOTE && stores[i].standing == CURRENT && !stores[i].is_verified &&
           stores[i].channel == stores[OTHER].channel ->
            suspend_link(i, value)
        :: CAN_VOTE(i) && !records[i].state_epoch -> select_channel(value, UNKNOWN); defer_link(i, value)
        :: disk_loss_count < MAX_DISK_LOSSES ->
            disk_loss_count++; has_lost_disk[i] = true; is_ahead[i] = false; has_lost_vote[i] = false;
            copy_store(stores[i], backups[i]);
            if :: stores[i].state_epoch = 0; stores[i].channel = UNKNOWN :: skip fi;
            clear_log(i); logs[i].has_gap = 1
        :: registry_loss_count < MAX_REGISTRY_LOSSES ->
            registry_loss_count++;
            if :: start_recovery(0) :: start_recovery(1) :: roll_back_silently() fi
        :: else
        fi;
        for (i : 0 .. 1) {
            /* A member whose disk is intact keeps its channels: NO_STATE_COPY, NO_SUSPENSION. */
            assert(stores[i].standing != LOST || has_lost_disk[i]);
            /* Nobody is "solved" on its neighbour's channel in force: NO_DEFERRAL, NO_SUSPENSION_MARK. */
            assert(!IS_SOLVED(i) || stores[i].channel != CHANNEL(records[OTHER].channel));
            /* Nor on the channel that a lost epoch gave its neighbour:
               NO_LISTING_AFTER_COMMIT, NO_LISTING_AFTER_RESTART, NO_LISTING_AFTER_VOTE. */
            assert(!(IS_SOLVED(i) && is_ahead[OTHER] && stores[OTHER].standing == CURRENT) ||
                   stores[i].channel != CHANNEL(stores[OTHER].channel));
            /* A member answers only with its channel in force: NO_STATE_COMPARISON. */
            assert(!IS_ANSWERING(i) || stores[i].channel == records[i].channel);
            /* A verified link holds the other's channel in force, so "solved" is true:
               NO_LINK_INVALIDATION, NO_REPORT_BEFORE_VERIFICATION. */
            assert(!IS_ANSWERING(i) || !stores[i].is_verified || stores[i].peer_channel == records[OTHER].channel)
        }
        i = 0; value = 0; peer_end = 0
    }
    od
}
