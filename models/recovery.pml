/*
 * Recovery by shared records (docs/recovery.md). tests/chaos/test_model.py runs the small configurations.
 *
 * Three members form the path a - b - c. Each has one cell and three channels. a declares a constraint on b,
 * and b on c. A constraint binds if its link exists and both ends grant it, and its channels must then differ.
 * A member that takes no step is offline. A vote commits in the step that casts it, and its owner learns the
 * outcome in any later step. Stamps come from one counter, but the design only tests them for set membership.
 *
 * A save by the agent itself changes no grant, and names the operator's last save. So `saved` stands for that
 * stamp, and the agent's save is only the vote that follows it.
 *
 * -DNO_X removes rule X. -DANY_FAULT also allows the combinations outside the fault model, and then checks
 * only the properties that hold there, unless -DALL_PROPERTIES is given. -DWITHOUT_E2 lifts only exclusion E2.
 * -DSAFETY_ONLY omits the final recovery, for speed.
 */

#ifndef MAX_FAULTS
#define MAX_FAULTS 3
#endif
#ifndef MAX_CHANGES
#define MAX_CHANGES 2 /* Saves and commits, without those of the final recovery. */
#endif

/* Ends 0 and 1 are those of a and b on their link. Ends 2 and 3 are those of b and c. */
#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) >> (index)) & 1)
#define OWNER(end) (((end) + 1) / 2)
#define OTHER(end) ((end) ^ 1)
#define PEER(end) OWNER(OTHER(end))
#define IS_DECLARER(end) ((end) % 2 == 0)
#define FIRST_END(member) (2 * (member) - ((member) > 0))
#define LAST_END(member) (2 * (member) - ((member) > 1))
#define ENDS(member) (BIT(FIRST_END(member)) | BIT(LAST_END(member)))
#define LINK_ENDS(end) (BIT(end) | BIT(OTHER(end)))

/* A shared record. 0 means none. */
#define PACK(stamp, revision, channel, grants, links) \
    ((stamp) | (revision) << 4 | (channel) << 8 | (grants) << 10 | (links) << 14)
#define STAMP(record) ((record) & 15)
#define REVISION(record) (((record) >> 4) & 15)
#define CHANNEL(record) (((record) >> 8) & 3)
#define GRANTS(record) (((record) >> 10) & 15)
#define LINKS(record) (((record) >> 14) & 15)
#define FITS(own, other, end) \
    (!HAS(GRANTS(own), end) || !HAS(GRANTS(other), OTHER(end)) || CHANNEL(own) != CHANNEL(other))

/* A neighbour's copy of one end: the stamp, then the channel, the grant and the link bit. */
#define CONTENT(record, end) (CHANNEL(record) | HAS(GRANTS(record), end) << 2 | HAS(LINKS(record), end) << 3)
#define BUILD_COPY(record, end) (STAMP(record) | CONTENT(record, end) << 4)
#define COPY(end) store[OWNER(end)].copy[(end) % 2]

#define RUNNING 0
#define FROZEN 1
#define REPLACING 2

typedef Store {
    int state;
    int vote;
    short known_stamps;
    byte copy[2];
    byte vote_copy[2];
    unsigned saved : 4;
    unsigned saved_grants : 4;
    unsigned phase : 2;
    bit is_marked; /* It is empty, or `restore` wrote it. */
    bit has_key;
};

typedef Registry {
    int record[3];
    byte saved[3];
    byte epoch;
    byte reported; /* By member. */
    byte verified; /* By end. */
};

Store store[6];       /* 3 to 5 are snapshots. */
Registry registry[2]; /* 1 is a snapshot. */
byte clock, sessions, snapshots, fault_count, change_count;

/* Only the assertions and the fault model read these. */
byte air_channel[3], air_stamp[3], latest_save[3];
byte intent, told_bound, highest_epoch;
byte silently_old, registry_lacks, store_faults;
bit has_registry_fault;

hidden int next[3], base;
hidden byte i, e, round, voters, savers, target[3], next_verified, evidence;
hidden byte is_valid, is_old, is_solved, is_needed;
byte member, choice, partners;

#define LIVE registry[0]
#define ALL_STAMPS (BIT(clock + 1) - 1)
#ifdef HIGHEST_VERSION_WINS
#define KNOWS(m, stamp) (store[m].known_stamps >= BIT(stamp))
#else
#define KNOWS(m, stamp) HAS(store[m].known_stamps, stamp)
#endif
#ifdef NO_DIGEST_CHECK
#define IS_COPY_EQUAL(end) true
#else
#define IS_COPY_EQUAL(end) (COPY(end) >> 4 == CONTENT(store[PEER(end)].state, OTHER(end)))
#endif
#define IS_LINKED(end) (HAS(LINKS(store[OWNER(end)].state), end) || \
    (HAS(LIVE.reported, PEER(end)) && HAS(LINKS(LIVE.record[PEER(end)]), OTHER(end))))
#define IS_UNVERIFIED(end) (IS_LINKED(end) && !HAS(LIVE.verified, end))
#define BINDS(end) (HAS(LIVE.verified, end) && HAS(GRANTS(store[OWNER(end)].state), end) && HAS(COPY(end), 6))
#define HAS_FOREIGN_COPY(end) (!HAS(LIVE.verified, OTHER(end)) && !KNOWS(OWNER(end), STAMP(COPY(OTHER(end)))))
/* A radio retunes when it hears of an epoch, so a committed move that is still to be delivered is no conflict. */
#define IS_FREE(m, channel) (air_channel[m] != (channel) || \
    (STAMP(LIVE.record[m]) > air_stamp[m] && CHANNEL(LIVE.record[m]) != (channel)))

#define CHECK(name, condition) if :: !(condition) -> printf(name); printf("\n"); assert(false) :: else fi
#if defined(ANY_FAULT) && !defined(ALL_PROPERTIES)
#define CHECK_IN_MODEL(name, condition) skip
#else
#define CHECK_IN_MODEL(name, condition) CHECK(name, condition)
#endif

inline copy_store(to, from) {
    store[to].state = store[from].state; store[to].vote = store[from].vote;
    store[to].known_stamps = store[from].known_stamps;
    store[to].copy[0] = store[from].copy[0]; store[to].copy[1] = store[from].copy[1];
    store[to].vote_copy[0] = store[from].vote_copy[0]; store[to].vote_copy[1] = store[from].vote_copy[1];
    store[to].saved = store[from].saved; store[to].saved_grants = store[from].saved_grants;
    store[to].phase = store[from].phase;
    store[to].is_marked = store[from].is_marked; store[to].has_key = store[from].has_key
}

inline drop_vote(m) {
    store[m].vote = 0; store[m].vote_copy[0] = 0; store[m].vote_copy[1] = 0
}

inline clear_store(m) {
    drop_vote(m);
    store[m].state = 0; store[m].known_stamps = 0; store[m].copy[0] = 0; store[m].copy[1] = 0;
    store[m].saved = 0; store[m].saved_grants = 0; store[m].phase = RUNNING;
    store[m].is_marked = 0; store[m].has_key = 0
}

inline copy_registry(to, from) {
    for (i : 0 .. 2) {
        registry[to].record[i] = registry[from].record[i]; registry[to].saved[i] = registry[from].saved[i]
    };
    registry[to].epoch = registry[from].epoch;
    registry[to].reported = registry[from].reported; registry[to].verified = registry[from].verified
}

inline clear_registry(index) {
    for (i : 0 .. 2) { registry[index].record[i] = 0; registry[index].saved[i] = 0 };
    registry[index].epoch = 0; registry[index].reported = 0; registry[index].verified = 0
}

/* The operator has to confirm a whole document. */
inline freeze_member(m) {
    if
#ifdef NO_FREEZE
    :: store[m].saved && store[m].state /* An old document stays in use. */
    :: else ->
#else
    ::
#endif
        store[m].phase = FROZEN; store[m].saved = LIVE.saved[m]; store[m].saved_grants = 0
    fi;
    store[m].known_stamps = ALL_STAMPS;
    drop_vote(m)
}

inline save_document(m, changed_ends, grants) {
    printf("member %d saves grants %d on ends %d\n", m, grants, changed_ends);
    clock++;
    store[m].saved = clock; latest_save[m] = clock;
    store[m].known_stamps = store[m].known_stamps | BIT(clock);
    store[m].saved_grants = (store[m].saved_grants & ~(changed_ends)) | (grants);
    intent = (intent & ~(changed_ends)) | (store[m].saved_grants & (changed_ends));
    told_bound = told_bound & (((intent & 3) == 3 -> 3 : 0) | ((intent & 12) == 12 -> 12 : 0));
    sessions = sessions & ~BIT(m)
}

inline confirm_document(m, grants) {
    save_document(m, ENDS(m), grants);
    store[m].phase = REPLACING
}

inline compare_store(m) {
    if
    :: store[m].vote && STAMP(store[m].vote) == STAMP(LIVE.record[m]) ->
        store[m].state = store[m].vote;
        store[m].copy[0] = store[m].vote_copy[0]; store[m].copy[1] = store[m].vote_copy[1];
        store[m].has_key = 1;
        store[m].phase = (store[m].phase == REPLACING -> RUNNING : store[m].phase);
        drop_vote(m)
    :: else
    fi;
#ifdef NO_STAMP_CHECK
    is_old = store[m].is_marked;
#else
    is_old = !KNOWS(m, STAMP(LIVE.record[m])) || !KNOWS(m, LIVE.saved[m]);
#endif
#ifdef NO_RECORD
    store[m].has_key = !is_old;
#endif
    if
#ifdef NO_CERTAINTY_CHECK
    :: HAS(LIVE.reported, m) || (is_old && LIVE.record[m]) ->
        LIVE.reported = LIVE.reported | BIT(m);
#else
    :: HAS(LIVE.reported, m) -> /* The record is certain. */
#endif
        store[m].state = (store[m].has_key -> LIVE.record[m] : 0);
        if
        :: is_old ->
            store[m].copy[0] = 0; store[m].copy[1] = 0;
            LIVE.verified = LIVE.verified & ~ENDS(m);
            if
            :: !KNOWS(m, LIVE.saved[m]) || !store[m].state ->
                freeze_member(m);
#ifdef SUSPEND_CONSENT
                LIVE.record[m] = LIVE.record[m] & ~PACK(0, 0, 0, 15, 0)
#endif
            :: else -> store[m].known_stamps = ALL_STAMPS
            fi
        :: else
        fi
    :: else ->
#ifndef NO_RESTORE_MARK
        is_old = is_old || store[m].is_marked;
#endif
        if
        :: is_old || (!store[m].state && store[m].phase == RUNNING) -> store[m].state = 0; freeze_member(m)
        :: else ->
            if
            :: store[m].state -> /* The owner's report replaces the record. */
#ifndef NO_VOTED_LINKS
                if
                :: LINKS(store[m].vote) & ~LINKS(store[m].state) ->
                    store[m].state = store[m].state | PACK(0, 0, 0, 0, LINKS(store[m].vote));
#ifndef NO_REPORT_STAMP
                    clock++;
                    store[m].state = store[m].state - STAMP(store[m].state) + clock;
                    store[m].known_stamps = store[m].known_stamps | BIT(clock)
#endif
                :: else
                fi;
#endif
                LIVE.record[m] = store[m].state;
                LIVE.reported = LIVE.reported | BIT(m)
            :: else
            fi
        fi
    fi;
    drop_vote(m);
    store[m].is_marked = 0;
    LIVE.saved[m] = store[m].saved
}

inline compare_links(m) {
    for (e : FIRST_END(m) .. LAST_END(m)) {
        if
        :: HAS(sessions, PEER(e)) && HAS(LIVE.reported, m) && HAS(LIVE.reported, PEER(e)) &&
           HAS(LINKS(store[m].state), e) && HAS(LINKS(store[PEER(e)].state), OTHER(e)) &&
           IS_COPY_EQUAL(e) && IS_COPY_EQUAL(OTHER(e)) ->
            LIVE.verified = LIVE.verified | LINK_ENDS(e)
        :: else
        fi;
        if
        :: HAS(LIVE.verified, e) -> COPY(e) = BUILD_COPY(LIVE.record[PEER(e)], OTHER(e))
        :: else
        fi
    }
}

inline give_result(m) {
    air_channel[m] = CHANNEL(store[m].state); air_stamp[m] = STAMP(store[m].state);
    CHECK("VIOLATION epoch_goes_back", LIVE.epoch >= highest_epoch);
    highest_epoch = LIVE.epoch;
    CHECK_IN_MODEL("VIOLATION change_vanishes",
        store[m].saved == latest_save[m] && store[m].saved_grants == (intent & ENDS(m)));
    is_solved = store[m].saved == REVISION(store[m].state);
    for (e : FIRST_END(m) .. LAST_END(m)) {
#ifdef NO_LISTING
        is_solved = is_solved && (!IS_DECLARER(e) || !HAS(GRANTS(store[m].state), e) || HAS(COPY(e), 6));
#else
        is_solved = is_solved && !IS_UNVERIFIED(e);
        is_solved = is_solved && (!IS_DECLARER(e) || !HAS(GRANTS(store[m].state), e) || BINDS(e));
#endif
        if
        :: BINDS(e) && (intent & LINK_ENDS(e)) == LINK_ENDS(e) -> told_bound = told_bound | BIT(e)
        :: else
        fi
    };
    for (e : FIRST_END(m) .. LAST_END(m)) {
        CHECK_IN_MODEL("VIOLATION solved_beside_conflict",
            !is_solved || !HAS(told_bound, e & 2) || IS_FREE(PEER(e), air_channel[m]))
    }
}

inline sync_member(m) {
    is_needed = HAS(store_faults, m) &&
        (has_registry_fault || latest_save[m] > 1 || store[m].saved != 1 || store[m].phase != RUNNING);
    compare_store(m);
    printf("member %d syncs: phase %d, stamp %d\n", m, store[m].phase, STAMP(store[m].state));
    CHECK("VIOLATION needless_freeze", is_needed || store[m].phase == RUNNING);
    sessions = sessions | BIT(m);
    silently_old = silently_old & ~BIT(m);
    registry_lacks = registry_lacks & ~(LIVE.reported & BIT(m));
    compare_links(m);
    if
    :: store[m].phase == RUNNING && store[m].state -> give_result(m)
    :: else
    fi
}

/* The handshake of a repair shows the owner of `end` the stamp of its neighbour's copy. */
#define SHOWS_OLD_STORE(end) (HAS(sessions, OWNER(end)) && HAS(sessions, PEER(end)) && HAS_FOREIGN_COPY(end))
inline reject_old_store(m) {
    CHECK("VIOLATION needless_freeze", HAS(store_faults, m));
    store[m].state = 0;
    freeze_member(m);
    LIVE.reported = LIVE.reported & ~BIT(m);
    LIVE.verified = LIVE.verified & ~(LINK_ENDS(FIRST_END(m)) | LINK_ENDS(LAST_END(m)))
}

/* Set `is_valid` if `voters` may commit `target`. Those in `savers` use their saved revisions. */
inline check_votes() {
    is_valid = (sessions & voters) == voters;
    next_verified = LIVE.verified;
    for (i : 0 .. 2) {
        base = store[i].state;
        if
        :: !HAS(voters, i) -> next[i] = LIVE.record[i]
        :: HAS(voters, i) && HAS(savers, i) ->
            is_valid = is_valid && store[i].phase != FROZEN;
            next[i] = PACK(clock + 1, store[i].saved, target[i], store[i].saved_grants, LINKS(base))
        :: else ->
            is_valid = is_valid && store[i].phase == RUNNING && base;
#ifndef NO_WITHDRAWAL_PIN
            is_valid = is_valid && (target[i] == CHANNEL(base) || !(GRANTS(base) & ~store[i].saved_grants));
#endif
            next[i] = PACK(clock + 1, REVISION(base), target[i], GRANTS(base), LINKS(base))
        fi
    };
    for (e : 0 .. 3) {
        base = store[OWNER(e)].state;
        if
        :: !HAS(voters, OWNER(e))
        :: HAS(voters, OWNER(e)) && HAS(voters, PEER(e)) ->
            if
            :: IS_LINKED(e) || IS_LINKED(OTHER(e)) ||
               (HAS(GRANTS(next[OWNER(e)]), e) && HAS(GRANTS(next[PEER(e)]), OTHER(e))) ->
                is_valid = is_valid && FITS(next[OWNER(e)], next[PEER(e)], e);
#ifndef NO_COPY_CHECK
                is_valid = is_valid && !HAS_FOREIGN_COPY(e);
#endif
                next[OWNER(e)] = next[OWNER(e)] | PACK(0, 0, 0, 0, BIT(e));
#ifdef NO_REPAIR
                next_verified = next_verified | (!IS_UNVERIFIED(e) && !IS_UNVERIFIED(OTHER(e))) << e
#else
                next_verified = next_verified | BIT(e)
#endif
            :: else
            fi
        :: HAS(voters, OWNER(e)) && !HAS(voters, PEER(e)) && !base ->
#ifndef NO_REPLACEMENT_WAIT
            is_valid = is_valid && !HAS(GRANTS(next[OWNER(e)]), e);
#endif
            next_verified = next_verified & ~LINK_ENDS(e)
        :: HAS(voters, OWNER(e)) && !HAS(voters, PEER(e)) && base && IS_UNVERIFIED(e) ->
#ifndef NO_PIN
            is_valid = is_valid && target[OWNER(e)] == CHANNEL(base) &&
                HAS(GRANTS(next[OWNER(e)]), e) <= HAS(GRANTS(base), e);
#endif
            if
            :: CONTENT(next[OWNER(e)], e) != CONTENT(base, e) -> next_verified = next_verified & ~LINK_ENDS(e)
            :: else
            fi
        :: else -> is_valid = is_valid && (!IS_LINKED(e) || FITS(next[OWNER(e)], next[PEER(e)], e))
        fi
    }
}

inline commit_votes() {
    printf("voters %d commit channels %d %d %d\n", voters, CHANNEL(next[0]), CHANNEL(next[1]), CHANNEL(next[2]));
    for (e : 0 .. 3) {
        if
        :: HAS(voters, OWNER(e)) ->
            CHECK_IN_MODEL("VIOLATION moves_onto_neighbour",
                HAS(voters, PEER(e)) || target[OWNER(e)] == air_channel[OWNER(e)] ||
                (store[OWNER(e)].state && target[OWNER(e)] == CHANNEL(store[OWNER(e)].state)) ||
                (told_bound & LINK_ENDS(e)) != LINK_ENDS(e) || IS_FREE(PEER(e), target[OWNER(e)]));
            CHECK_IN_MODEL("VIOLATION withdrawn_consent_moves",
                HAS(savers, OWNER(e)) || !HAS(voters, PEER(e)) || HAS(intent, e) ||
                target[OWNER(e)] == CHANNEL(store[OWNER(e)].state));
            if
            :: HAS(LIVE.verified, e) -> COPY(e) = BUILD_COPY(LIVE.record[PEER(e)], OTHER(e))
            :: else
            fi;
            store[OWNER(e)].vote_copy[e % 2] =
                (HAS(next_verified, e) -> BUILD_COPY(next[PEER(e)], OTHER(e)) : COPY(e))
        :: else
        fi
    };
    clock++;
    CHECK("VIOLATION stamp_overflow", clock < 15);
    for (i : 0 .. 2) {
        if
        :: HAS(voters, i) ->
            LIVE.record[i] = next[i]; store[i].vote = next[i];
            store[i].known_stamps = store[i].known_stamps | BIT(clock)
        :: else
        fi
    };
    LIVE.epoch = clock; LIVE.verified = next_verified; LIVE.reported = LIVE.reported | voters;
    registry_lacks = registry_lacks & ~voters;
    sessions = sessions & ~voters
}

/* `member` asks for the channel `choice`. A neighbour in `partners` takes part only if it is needed. */
inline try_change() {
    voters = BIT(member); savers = voters; target[member] = choice;
    is_needed = partners || choice != CHANNEL(store[member].state) ||
        store[member].saved != REVISION(store[member].state);
    for (e : FIRST_END(member) .. LAST_END(member)) {
        if
        :: HAS(partners, e - FIRST_END(member)) ->
            i = PEER(e); base = store[i].state;
            voters = voters | BIT(i);
            savers = savers | (store[i].phase == REPLACING) << i;
            is_valid = HAS(store[member].saved_grants, e) &&
                HAS((HAS(savers, i) -> store[i].saved_grants : GRANTS(base)), OTHER(e));
            target[i] = (is_valid && CHANNEL(base) == choice -> (choice + 2) % 3 : CHANNEL(base));
            is_needed = is_needed && (target[i] != CHANNEL(base) || HAS(savers, i) || !store[member].state ||
                IS_UNVERIFIED(e) || IS_UNVERIFIED(OTHER(e)) || (is_valid && !IS_LINKED(e)))
        :: else
        fi
    };
    check_votes();
    if
    :: is_valid && is_needed -> change_count++; commit_votes()
    :: else
    fi
}

/* A leader without continuity cannot tell a restart from a rollback. Index 1 replaces the registry. */
inline replace_registry() {
    for (i : 0 .. 2) {
        registry_lacks = registry_lacks |
            (LIVE.record[i] != registry[1].record[i] || LIVE.saved[i] != registry[1].saved[i]) << i
    };
    copy_registry(0, 1);
    clear_registry(1);
    snapshots = snapshots & ~BIT(3);
    start_leader()
}

inline start_leader() {
    printf("a leader starts on the registry of epoch %d\n", LIVE.epoch);
    sessions = 0; has_registry_fault = 1;
#ifndef NO_COLD_START
    LIVE.reported = 0; LIVE.verified = 0;
#endif
#ifndef NO_CLOCK_FLOOR
    LIVE.epoch = clock
#endif
}

inline replace_store(m) {
    printf("store %d goes back\n", m);
    copy_store(m, m + 3);
    clear_store(m + 3);
    snapshots = snapshots & ~BIT(m);
    sessions = sessions & ~BIT(m); store_faults = store_faults | BIT(m)
}

#define DIFFERS(m) (store[m].state != store[(m) + 3].state || store[m].vote != store[(m) + 3].vote || \
    store[m].known_stamps != store[(m) + 3].known_stamps || store[m].phase != store[(m) + 3].phase || \
    HAS(silently_old, m))
#define LACKS_ROWS(m) (LIVE.record[m] != registry[1].record[m] || LIVE.saved[m] != registry[1].saved[m])
#ifdef ANY_FAULT
#define MAY_RESTORE(m) true
#define MAY_ROLL_BACK(m) true
#define MAY_LOSE_REGISTRY true
#define MAY_ROLL_BACK_REGISTRY true
#else
/* The fault model: E1 excludes the loss of a save that no leader has heard of, and E2 a silently old store
   beside a registry that lacks that member's latest rows. */
#define ERASES_UNHEARD_SAVE(m) (LIVE.saved[m] < latest_save[m] && store[(m) + 3].saved != latest_save[m])
#define MAY_RESTORE(m) (!HAS(LIVE.reported, m) || !ERASES_UNHEARD_SAVE(m))
#ifdef WITHOUT_E2
#define MAY_ROLL_BACK(m) (!ERASES_UNHEARD_SAVE(m))
#define MAY_LOSE_REGISTRY true
#define MAY_ROLL_BACK_REGISTRY true
#else
#define MAY_ROLL_BACK(m) (!DIFFERS(m) || !(ERASES_UNHEARD_SAVE(m) || HAS(registry_lacks, m)))
#define MAY_LOSE_REGISTRY (!silently_old)
#define MAY_ROLL_BACK_REGISTRY (!(silently_old & (LACKS_ROWS(0) | LACKS_ROWS(1) << 1 | LACKS_ROWS(2) << 2)))
#endif
#endif

/* Everybody is online, and each operator confirms what it last intended. No state follows this step. */
inline finish_recovery() {
    printf("everybody is online\n");
    evidence = 0;
    for (round : 0 .. 3) {
        for (member : 0 .. 2) { sync_member(member) };
        if
        :: round == 0 ->
            for (choice : 0 .. 3) {
                evidence = evidence | (HAS_FOREIGN_COPY(choice) && COPY(OTHER(choice)) >> 6 == 2) << choice;
#ifndef NO_COPY_CHECK
                if
                :: SHOWS_OLD_STORE(choice) -> reject_old_store(OWNER(choice))
                :: else
                fi
#endif
            };
            for (member : 0 .. 2) {
                if
                :: store[member].phase == FROZEN -> confirm_document(member, intent & ENDS(member))
                :: else
                fi
            }
        :: round == 1 ->
            voters = 7; savers = 7; target[0] = 0; target[1] = 1; target[2] = 0;
            check_votes();
            CHECK("VIOLATION recovery_does_not_end", is_valid);
            commit_votes()
        :: else
        fi
    };
    for (e : 0 .. 3) {
        CHECK("VIOLATION recovery_does_not_end", store[OWNER(e)].phase == RUNNING && !IS_UNVERIFIED(e) &&
            store[OWNER(e)].saved == REVISION(store[OWNER(e)].state));
        CHECK("VIOLATION conflict_remains", !BINDS(e) || air_channel[OWNER(e)] != air_channel[PEER(e)]);
        CHECK("VIOLATION witnessed_withdrawal_returns",
            !HAS(evidence & ~intent & GRANTS(store[OWNER(e)].state), e))
    };
    for (member : 0 .. 5) { clear_store(member) };
    for (member : 0 .. 2) { air_channel[member] = 0; air_stamp[member] = 0; latest_save[member] = 0 };
    for (member : 0 .. 1) { clear_registry(member) };
    clock = 0; sessions = 0; snapshots = 0; fault_count = 0; change_count = 0; intent = 0; told_bound = 0;
    highest_epoch = 0; silently_old = 0; registry_lacks = 0; store_faults = 0; has_registry_fault = 0;
    member = 0; choice = 0
}

#define CAN_CHANGE (change_count < MAX_CHANGES)
#define CAN_FAIL (fault_count < MAX_FAULTS)

active proctype Cooperative() {
    /* Either both links bind, or c has given standing consent and b has declared nothing yet. */
#ifdef INITIAL_GRANTS
    intent = INITIAL_GRANTS;
#else
    if :: intent = 15 :: intent = 11 fi;
#endif
    d_step {
        clock = 1; sessions = 7; told_bound = (intent == 15 -> 15 : 3);
        LIVE.epoch = 1; LIVE.reported = 7; LIVE.verified = told_bound;
        for (i : 0 .. 2) {
            LIVE.record[i] = PACK(1, 1, i % 2, intent & ENDS(i), told_bound & ENDS(i)); LIVE.saved[i] = 1;
            store[i].state = LIVE.record[i]; store[i].known_stamps = 3; store[i].has_key = 1;
            store[i].saved = 1; store[i].saved_grants = intent & ENDS(i);
            air_channel[i] = i % 2; air_stamp[i] = 1; latest_save[i] = 1
        };
        for (e : 0 .. 3) { COPY(e) = (HAS(told_bound, e) -> BUILD_COPY(LIVE.record[PEER(e)], OTHER(e)) : 0) };
        skip
    };
    do
    :: atomic {
        if :: member = 0 :: member = 1 :: member = 2 fi;
        if
        :: d_step { sync_member(member); skip }
        :: CAN_CHANGE && store[member].phase != FROZEN && !store[member].is_marked ->
            if :: choice = FIRST_END(member) :: member == 1 -> choice = 2 fi;
            d_step {
                change_count++;
                save_document(member, BIT(choice), ~store[member].saved_grants & BIT(choice))
            }
        :: store[member].phase == FROZEN && !store[member].is_marked ->
            /* A confirmed document that differs from the operator's last intent counts as a change. */
            if
            :: choice = 0
            :: CAN_CHANGE -> choice = BIT(FIRST_END(member))
            :: CAN_CHANGE && member == 1 -> choice = BIT(2)
            fi;
            d_step {
                change_count = change_count + (choice > 0);
                choice = (intent ^ choice) & ENDS(member);
                confirm_document(member, choice)
            }
        :: CAN_CHANGE && HAS(sessions, member) && store[member].phase != FROZEN ->
            if :: choice = 0 :: choice = 1 :: choice = 2 fi;
            if :: partners = 0 :: partners = 1 :: member == 1 -> partners = 2 :: member == 1 -> partners = 3 fi;
            d_step { try_change(); skip }
#ifndef NO_COPY_CHECK
        :: d_step { SHOWS_OLD_STORE(FIRST_END(member)) || SHOWS_OLD_STORE(LAST_END(member)) -> reject_old_store(member) }
#endif
        :: CAN_FAIL -> /* The disk is lost, with or without the recovery key. */
            if :: choice = 0 :: choice = 1 fi;
            d_step {
                fault_count++;
                printf("store %d is lost, has_key %d\n", member, choice);
                clear_store(member);
                store[member].known_stamps = 1; store[member].is_marked = 1; store[member].has_key = choice;
                sessions = sessions & ~BIT(member); store_faults = store_faults | BIT(member);
                silently_old = silently_old & ~BIT(member)
            }
        :: d_step { /* Taking a snapshot counts as the fault that later uses it. */
            CAN_FAIL && !HAS(snapshots, member) && !store[member].is_marked ->
            fault_count++; snapshots = snapshots | BIT(member);
            copy_store(member + 3, member);
            printf("snapshot of store %d\n", member)
        }
        :: d_step { /* `restore` */
            HAS(snapshots, member) && MAY_RESTORE(member) ->
            silently_old = silently_old & ~BIT(member);
            replace_store(member);
            store[member].is_marked = 1
        }
        :: d_step { /* The disk goes back silently. */
            HAS(snapshots, member) && MAY_ROLL_BACK(member) ->
            silently_old = silently_old | DIFFERS(member) << member;
            replace_store(member)
        }
        fi;
        member = 0; choice = 0; partners = 0
    }
    :: d_step { /* The registry is lost. */
        CAN_FAIL && MAY_LOSE_REGISTRY ->
        fault_count++; registry_lacks = 7;
        clear_registry(0);
        start_leader()
    }
    :: d_step { CAN_FAIL && !HAS(snapshots, 3) -> fault_count++; snapshots = snapshots | BIT(3); copy_registry(1, 0);
        printf("snapshot of the registry\n") }
    :: d_step { HAS(snapshots, 3) && MAY_ROLL_BACK_REGISTRY -> replace_registry() }
#ifndef SAFETY_ONLY
    :: d_step { finish_recovery() }; break
#endif
    od
}
