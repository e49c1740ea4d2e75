/*
 * Epoch numbers across changes of leader (core/leader/state_machine.py, core/leader/registry_state.py).
 *
 *   spin -a leadership.pml && cc -O2 -DSAFETY -DNOREDUCE -o pan pan.c && ./pan -E
 *
 * The lease moves while its holder keeps running, and the registry may come back with an old disk. Three agents
 * read from any leader. A clock that advances faster than the epochs gives each new leader its minimum epoch.
 *
 * `spin -DNO_X -a` removes safeguard X, and the search then finds a reused number or a stale read.
 */

#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_CLOCK
#define MAX_CLOCK 7
#endif

byte clock = 1, term, registry_epoch, backup_epoch;
byte epochs[MAX_TERM + 1];        /* Each leader's copy of `registry_epoch`. */
bool is_decided[MAX_CLOCK + 1];
byte reported_epochs[3];
byte leader, agent;

inline decide_epoch(number) {
    assert(!is_decided[number]);
    is_decided[number] = true;
    registry_epoch = number;
    epochs[leader] = registry_epoch;
    clock++
}

inline elect_leader() {
    term++;
    leader = term;
    epochs[leader] = registry_epoch;
#ifndef NO_MINIMUM_EPOCH
    decide_epoch(clock);
#endif
}

#ifdef NO_WRITE_FENCE
#define CAN_WRITE true
#else
#define CAN_WRITE (leader == term)
#endif
#ifdef NO_READ_FENCE
#define CAN_ANSWER true
#else
#define CAN_ANSWER (leader == term)
#endif

init {
    do
    :: atomic {
        select(leader : 0 .. term);
        if
        :: clock < MAX_CLOCK && CAN_WRITE -> decide_epoch(epochs[leader] + 1)
        :: CAN_ANSWER ->
            select(agent : 0 .. 2);
            assert(epochs[leader] >= reported_epochs[(agent + 1) % 3]);
            reported_epochs[agent] = epochs[leader]
        :: clock < MAX_CLOCK && term < MAX_TERM -> elect_leader()
        :: backup_epoch = registry_epoch
        :: clock < MAX_CLOCK && term < MAX_TERM -> registry_epoch = backup_epoch; elect_leader()
        fi;
        leader = 0; agent = 0
    }
    od
}
