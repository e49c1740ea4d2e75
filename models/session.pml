/*
 * A hub's votes and log across crashes (core/agent/leader_session.py, core/agent/storage/replay.py,
 * core/leader/decisions.py, core/leader/updates.py).
 *
 *   spin -a session.pml && cc -O2 -DSAFETY -DNOREDUCE -o pan pan.c && ./pan -E
 *
 * commit.pml assumes that an agent applies each log entry once, in order, and still has the candidate of every
 * vote that commits. This model checks that assumption for the hub, which votes in concurrent attempts while
 * its neighbours bypass it. Votes and syncs stay in the network for ever, and updates are lost or delayed. The
 * hub crashes and gets an old disk back, and its session breaks, as it does with a change of leader. Its
 * first vote is in a global attempt, so the leader keeps that one beyond the session (core/leader/attempts.py).
 *
 * `spin -DNO_X -a` removes safeguard X, and the search then finds a lost vote or a lost entry.
 */

#ifndef MAX_VOTES
#define MAX_VOTES 2
#endif
#ifndef MAX_SYNCS
#define MAX_SYNCS 3
#endif
#ifndef MAX_SESSIONS
#define MAX_SESSIONS 2
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 2
#endif
#ifndef MAX_CRASHES
#define MAX_CRASHES 1
#endif

/* A mask has bit n for vote number n or epoch n. Both count from 1. */
#define HAS(mask, n) (((mask) >> (n)) & 1)
#define UP_TO(n) ((2 << (n)) - 2)
#define LINK_UPDATE 0
#ifndef GLOBAL_VOTES
#define GLOBAL_VOTES (1 << 1)
#endif

typedef Store {
    unsigned applied_epoch : 2;
    unsigned applied_entries : 4;
    unsigned candidates : 4;
};

typedef Sync {
    unsigned boot_id : 2;
    unsigned applied_epoch : 2;
    unsigned durable_epoch : 2;
    unsigned withdrawn : 4;
};

typedef Update {
    unsigned sequence : 3;       /* Of the sync that it echoes. 0: there is no update. */
    unsigned session_id : 2;
    unsigned previous_epoch : 2;
    unsigned epoch : 2;
    unsigned truncated_epoch : 2;
    unsigned kept_votes : 2;
};

/* The hub. Sequences and vote numbers continue across restarts, and `boot_id` tells the starts apart. */
Store store, disk, backup;
byte boot_id, sync_count, vote_count, live_votes, earlier_votes, answered_sequence, known_session_id;
bool has_old_disk, is_rejoining;
/* The network. */
Sync syncs[MAX_SYNCS + 1];
Update update;
byte vote_sessions[MAX_VOTES + 1];
/* The leader and the registry. */
byte session_sequence, session_id, sent_epoch, held_votes, kept_votes, closed_votes;
byte epoch, truncated_epoch, entries[MAX_EPOCH + 1];
byte choice;
hidden byte i, dropped;

inline copy_store(target, source) {
    target.applied_epoch = source.applied_epoch;
    target.applied_entries = source.applied_entries;
    target.candidates = source.candidates
}

inline cast_vote() {
    vote_count++;
    live_votes = live_votes | (1 << vote_count);
    store.candidates = store.candidates | (1 << vote_count);
#ifndef NO_VOTE_SYNC
    copy_store(disk, store);
#endif
    vote_sessions[vote_count] = known_session_id
}

inline withdraw_vote() {
    live_votes = live_votes & ~(1 << choice);
#ifdef NO_WITHDRAWAL_ACK
    store.candidates = store.candidates & ~(1 << choice);
#endif
}

inline send_sync() {
    sync_count++;
    syncs[sync_count].boot_id = boot_id;
    syncs[sync_count].applied_epoch = store.applied_epoch;
#ifdef NO_DURABLE_ACK
    syncs[sync_count].durable_epoch = store.applied_epoch;
#else
    syncs[sync_count].durable_epoch = disk.applied_epoch;
#endif
    syncs[sync_count].withdrawn = UP_TO(vote_count) & ~live_votes & ~earlier_votes
}

inline send_update() {
    update.sequence = session_sequence;
    update.session_id = session_id;
    update.previous_epoch = sent_epoch;
    update.epoch = epoch;
    update.truncated_epoch = truncated_epoch;
    update.kept_votes = kept_votes;
    sent_epoch = epoch
}

inline end_session() {
    held_votes = held_votes & GLOBAL_VOTES;
    kept_votes = held_votes
}

#define IS_NEW_SESSION (session_sequence == 0 || syncs[session_sequence].boot_id != syncs[choice].boot_id)
#ifdef NO_SYNC_ORDER
#define IS_IN_ORDER true
#else
#define IS_IN_ORDER (choice >= session_sequence)
#endif

inline receive_sync() {
    if
    :: (IS_NEW_SESSION -> session_id < MAX_SESSIONS : IS_IN_ORDER) ->
#ifndef NO_SESSION_WITHDRAWAL
        if
        :: IS_NEW_SESSION -> end_session()
        :: else
        fi;
#endif
#ifndef NO_WITHDRAWAL
        held_votes = held_votes & (kept_votes | ~syncs[choice].withdrawn);
#endif
        session_id = session_id + IS_NEW_SESSION;
        session_sequence = choice;
        sent_epoch = syncs[choice].applied_epoch;
        truncated_epoch = (syncs[choice].durable_epoch > truncated_epoch -> syncs[choice].durable_epoch : truncated_epoch);
        send_update()
    :: else
    fi
}

inline receive_vote() {
    dropped = (session_sequence == 0 || HAS(closed_votes, choice));
#ifndef NO_SESSION_CHECK
    dropped = dropped || vote_sessions[choice] != session_id;
#endif
#ifndef NO_LATE_VOTE_CHECK
    dropped = dropped || HAS(syncs[session_sequence].withdrawn, choice);
#endif
    held_votes = held_votes | (dropped -> 0 : 1 << choice);
    kept_votes = kept_votes & ~(dropped -> 0 : 1 << choice)
}

inline commit_entry() {
    if
    :: choice == LINK_UPDATE || HAS(held_votes, choice) ->
        epoch++;
        entries[epoch] = choice;
        closed_votes = closed_votes | (held_votes & (1 << choice));
        held_votes = held_votes & ~closed_votes;
        kept_votes = kept_votes & held_votes;
        if
        :: session_sequence != 0 -> send_update()
        :: else
        fi
    :: else
    fi
}

inline apply_update() {
#ifndef NO_TRUNCATION_CHECK
    is_rejoining = (update.truncated_epoch > store.applied_epoch);
#endif
    for (i : store.applied_epoch + 1 .. update.epoch) {
        if
        :: i <= update.previous_epoch || i <= update.truncated_epoch
        :: else ->
            dropped = (entries[i] != LINK_UPDATE && !HAS(store.candidates, entries[i]));
#ifndef NO_UNKNOWN_VOTE_CHECK
            is_rejoining = is_rejoining || dropped;
#endif
            store.applied_entries = store.applied_entries | (dropped -> 0 : 1 << i);
            store.candidates = store.candidates & ~(1 << entries[i]);
            live_votes = live_votes & ~(1 << entries[i])
        fi;
        store.applied_epoch = i
    }
    /* Only an old disk makes the hub rejoin, and otherwise it has applied every entry. */
    assert(!is_rejoining || has_old_disk);
    assert(is_rejoining || store.applied_entries == UP_TO(store.applied_epoch));
    answered_sequence = update.sequence;
    known_session_id = update.session_id;
    for (i : 1 .. vote_count) {
        vote_sessions[i] = (HAS(live_votes, i) -> known_session_id : vote_sessions[i])
    }
    dropped = syncs[update.sequence].withdrawn | earlier_votes;
#ifndef NO_KEPT_VOTE_NOTICE
    dropped = dropped & ~update.kept_votes;
#endif
    store.candidates = store.candidates & ~dropped
}

#ifdef NO_BOOT_CHECK
#define IS_OWN_BOOT true
#else
#define IS_OWN_BOOT (syncs[update.sequence].boot_id == boot_id)
#endif
#ifdef NO_GAP_CHECK
#define HAS_NO_GAP true
#else
#define HAS_NO_GAP (update.previous_epoch <= store.applied_epoch)
#endif

inline restart_hub() {
    boot_id++;
    earlier_votes = UP_TO(vote_count);
    live_votes = 0; answered_sequence = 0; known_session_id = 0;
    backup.applied_epoch = 0; backup.applied_entries = 0; backup.candidates = 0;
    copy_store(store, disk)
}

init {
    do
    :: atomic {
        !is_rejoining ->
        if
        :: d_step { known_session_id != 0 && vote_count < MAX_VOTES -> cast_vote() }
        :: live_votes != 0 -> select(choice : 1 .. MAX_VOTES); d_step { withdraw_vote() }
        :: d_step { sync_count < MAX_SYNCS -> send_sync() }
        :: sync_count > 0 -> select(choice : 1 .. sync_count); skip; d_step { receive_sync() }
        :: vote_count > 0 -> select(choice : 1 .. vote_count); skip; d_step { receive_vote() }
        :: epoch < MAX_EPOCH -> select(choice : 0 .. MAX_VOTES); d_step { commit_entry() }
        :: d_step {
            update.sequence != 0 && update.sequence >= answered_sequence && IS_OWN_BOOT && HAS_NO_GAP ->
            apply_update()
        }
        :: d_step { session_sequence != 0 && session_id < MAX_SESSIONS -> session_sequence = 0; end_session() }
        :: d_step { copy_store(disk, store) }
        :: d_step { boot_id < MAX_CRASHES -> copy_store(backup, disk) }
        :: d_step { boot_id < MAX_CRASHES -> restart_hub() }
        :: d_step { boot_id < MAX_CRASHES -> has_old_disk = true; copy_store(disk, backup); restart_hub() }
        fi;
        choice = 0
    }
    od
}
