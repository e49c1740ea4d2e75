/*
 * Proofs and refuted sets (core/leader/verdicts.py, core/agent/audit/auditor.py).
 *
 *   spin -a refutation.pml && cc -O2 -DSAFETY -DNOREDUCE -o pan pan.c && ./pan -E
 *
 * Three agents need different channels, and each revision pins its owner to one of four. They start on 0, 1
 * and 2, so most changes are satisfiable only together. A proof says that two operators have the same channel,
 * and the search may claim any such proof at any time. Any votes with a valid result may commit, as
 * commit.pml allows. Agents lag behind the epochs, their syncs lag behind their saves, and a crash loses a
 * proof. A change of leader is no event here, because the proofs and their roles are durable.
 *
 * `spin -DNO_X -a` removes safeguard X, and the search then finds a wrong refutation.
 */

#ifndef MAX_SAVES
#define MAX_SAVES 3
#endif
#ifndef CHANNEL_COUNT
#define CHANNEL_COUNT 4
#endif
#ifndef MAX_PROOFS
#define MAX_PROOFS 2
#endif
#ifndef MAX_CRASHES
#define MAX_CRASHES 1
#endif

#define VOID 0
#define NEUTRAL 1
#define OWNER 2
#define PENDING_RELAXATION 3
#define HAS(mask, n) (((mask) >> (n)) & 1)

typedef Operator {
    byte channel[MAX_SAVES + 1]; /* By revision. */
    /* At the agent. */
    unsigned saved : 3;
    unsigned applied : 3;        /* The revision in force, as far as the agent knows. */
    /* At the leader. */
    unsigned synced_saved : 3;
    unsigned synced_applied : 3;
    unsigned in_force : 3;
    unsigned refuted : 3;
};

typedef Proof {
    unsigned members : 3;
    unsigned holders : 3;        /* The members that have audited their steps and not lost them since. */
    unsigned reporters : 3;
    bit is_accepted;
    byte entry[3];               /* The channel of each member that its steps use. */
    byte containing[3];          /* As reported: a mask of revisions, which is 0 without a report. */
    byte role[3];
    byte revision[3];            /* That of an owner. */
};

Operator operators[3];
Proof proofs[MAX_PROOFS];
byte save_count, proof_count, crash_count;
byte agent, other, first, second;
hidden byte p, i, j, r, role, revisions, failing, refuted, standing, has_conflict, has_owner, has_void;

#define CHANNEL(a, revision) operators[a].channel[revision]
#define CONTAINS(a, revision) (CHANNEL(a, revision) == proofs[p].entry[a])
#define IS_RELAXED_BY(a) (proofs[p].role[a] == PENDING_RELAXATION && !HAS(refuted, a))
#define OWNERS ((proofs[p].role[0] == OWNER) + 2 * (proofs[p].role[1] == OWNER) + 4 * (proofs[p].role[2] == OWNER))
#define ARE_DISTINCT(x, y, z) (x != y && y != z && x != z)
#define LATEST(a) CHANNEL(a, operators[a].synced_saved)

/* Every revision after the applied one may still have a vote. */
inline build_report(a) {
    revisions = 0;
    for (r : operators[a].applied .. operators[a].saved) {
        revisions = revisions | (CONTAINS(a, r) << r)
    }
}

#ifdef NO_REGISTRY_REVISION
#define IN_FORCE(a) operators[a].synced_applied
#else
#define IN_FORCE(a) operators[a].in_force
#endif

inline take_role(a) {
    role = HAS(proofs[p].containing[a], operators[a].synced_saved);
    role = (HAS(proofs[p].containing[a], IN_FORCE(a)) -> (role -> NEUTRAL : PENDING_RELAXATION) : (role -> OWNER : VOID));
    proofs[p].role[a] = role;
    proofs[p].revision[a] = (role == OWNER -> operators[a].synced_saved : 0)
}

inline update_roles(a) {
    for (p : 0 .. MAX_PROOFS - 1) {
        if
        :: proofs[p].is_accepted && HAS(proofs[p].members, a) -> take_role(a)
        :: else
        fi
    }
}

inline accept_proofs() {
    for (p : 0 .. MAX_PROOFS - 1) {
        for (i : 0 .. 2) {
            if
            :: !proofs[p].is_accepted && proofs[p].reporters == proofs[p].members && HAS(proofs[p].members, i) ->
                take_role(i)
            :: else
            fi
        }
        proofs[p].is_accepted = (proofs[p].members != 0 && proofs[p].reporters == proofs[p].members)
    }
}

inline remove_void_proofs() {
    for (p : 0 .. MAX_PROOFS - 1) {
        has_void = false;
        for (i : 0 .. 2) {
            has_void = has_void || (HAS(proofs[p].members, i) && proofs[p].role[i] == VOID)
        }
        if
        :: proofs[p].is_accepted && (has_void || OWNERS == 0) ->
            for (i : 0 .. 2) {
                proofs[p].entry[i] = 0; proofs[p].containing[i] = 0;
                proofs[p].role[i] = VOID; proofs[p].revision[i] = 0
            }
            proofs[p].members = 0; proofs[p].holders = 0; proofs[p].reporters = 0; proofs[p].is_accepted = false
        :: else
        fi
    }
}

inline decide_refutations() {
    remove_void_proofs();
    refuted = 0; failing = 0;
    for (p : 0 .. MAX_PROOFS - 1) {
        failing = failing | (OWNERS & (OWNERS - 1) -> 0 : OWNERS)
    }
#ifdef NO_FAILURE_ALONE
    failing = 7;
#endif
#ifdef NO_RELAXATION_WAIT
    refuted = 7;
#endif
#ifdef NO_LEAST_FIXED_POINT
    for (p : 0 .. MAX_PROOFS - 1) {
        refuted = refuted | OWNERS
    }
#endif
    operators[0].refuted = 0; operators[1].refuted = 0; operators[2].refuted = 0;
    for (j : 1 .. MAX_PROOFS) {
        for (p : 0 .. MAX_PROOFS - 1) {
            standing = (IS_RELAXED_BY(0) || IS_RELAXED_BY(1) || IS_RELAXED_BY(2) -> 0 : OWNERS & failing);
            refuted = refuted | standing;
            for (i : 0 .. 2) {
                operators[i].refuted = (HAS(standing, i) -> proofs[p].revision[i] : operators[i].refuted)
            }
        }
    }
    for (i : 0 .. 2) {
        r = operators[i].refuted;
        has_conflict = false;
        for (j : 0 .. 2) {
            has_conflict = has_conflict || (j != i && CHANNEL(j, operators[j].in_force) == CHANNEL(i, r))
        }
        /* A refuted revision contradicts those in force, and the saved ones have no solution. */
        assert(r == 0 || (has_conflict && r > operators[i].in_force));
        assert(r == 0 || !ARE_DISTINCT(LATEST(0), LATEST(1), LATEST(2)))
    }
    agent = 0; other = 0; first = 0; second = 0
}

inline save_revision() {
    select(agent : 0 .. 2);
    select(first : 1 .. CHANNEL_COUNT - 1);
    skip;
    d_step {
        save_count++;
        operators[agent].saved++;
        CHANNEL(agent, operators[agent].saved) = (CHANNEL(agent, operators[agent].saved - 1) + first) % CHANNEL_COUNT;
        agent = 0; first = 0
    }
}

/* The two members audit their steps against the revisions at which they took part in the attempt. */
inline audit_proof() {
    select(agent : 0 .. 2);
    other = (agent + 1) % 3;
    select(first : operators[agent].applied .. operators[agent].saved);
    select(second : operators[other].applied .. operators[other].saved);
    skip;
    d_step {
        has_owner = (first > operators[agent].applied || second > operators[other].applied);
#ifndef NO_AUDIT
        has_owner = has_owner && CHANNEL(agent, first) == CHANNEL(other, second);
#endif
        if
        :: has_owner ->
            proofs[proof_count].members = (1 << agent) | (1 << other);
            proofs[proof_count].holders = proofs[proof_count].members;
            proofs[proof_count].entry[agent] = CHANNEL(agent, first);
            proofs[proof_count].entry[other] = CHANNEL(other, second);
            proof_count++
        :: else
        fi;
        agent = 0; other = 0; first = 0; second = 0
    }
}

inline send_sync(a) {
    operators[a].synced_saved = operators[a].saved;
#ifdef NO_REGISTRY_REVISION
    operators[a].synced_applied = operators[a].applied;
#endif
    for (p : 0 .. MAX_PROOFS - 1) {
        build_report(a);
        proofs[p].containing[a] = (HAS(proofs[p].holders, a) -> revisions : 0);
        proofs[p].reporters = proofs[p].reporters | (proofs[p].holders & (1 << a))
    }
#ifndef NO_ROLE_UPDATE_ON_SYNC
    update_roles(a);
#endif
    accept_proofs();
    decide_refutations()
}

#ifdef NO_SYNC_BEFORE_COMMIT
#define NEWEST_VOTE(a) operators[a].saved
#else
#define NEWEST_VOTE(a) operators[a].synced_saved
#endif

inline commit_revision(a, number) {
    if
    :: number > operators[a].in_force ->
        operators[a].in_force = number;
#ifndef NO_ROLE_UPDATE_ON_COMMIT
        update_roles(a)
#endif
    :: else
    fi
}

inline commit_revisions() {
    select(first : operators[0].in_force .. NEWEST_VOTE(0));
    select(second : operators[1].in_force .. NEWEST_VOTE(1));
    select(other : operators[2].in_force .. NEWEST_VOTE(2));
    skip;
    d_step {
        if
        :: ARE_DISTINCT(CHANNEL(0, first), CHANNEL(1, second), CHANNEL(2, other)) ->
            commit_revision(0, first);
            commit_revision(1, second);
            commit_revision(2, other)
        :: else
        fi;
        decide_refutations()
    }
}

inline crash_agent() {
    select(agent : 0 .. 2);
    select(first : 0 .. proof_count - 1);
    skip;
    d_step {
        crash_count++;
        proofs[first].holders = proofs[first].holders & ~(1 << agent);
        agent = 0; first = 0
    }
}

#define IS_BEHIND(a) (operators[a].applied < operators[a].in_force)

init {
    d_step { CHANNEL(1, 0) = 1; CHANNEL(2, 0) = 2 }
    do
    :: atomic { save_count < MAX_SAVES -> save_revision() }
    :: atomic { proof_count < MAX_PROOFS -> audit_proof() }
    :: atomic { select(agent : 0 .. 2); d_step { send_sync(agent) } }
    :: atomic { commit_revisions() }
    :: d_step { IS_BEHIND(0) -> operators[0].applied = operators[0].in_force }
    :: d_step { IS_BEHIND(1) -> operators[1].applied = operators[1].in_force }
    :: d_step { IS_BEHIND(2) -> operators[2].applied = operators[2].in_force }
    :: atomic { crash_count < MAX_CRASHES && proof_count > 0 -> crash_agent() }
    od
}
