"""The audit of a batch's search ends at once if an agent that it needs has left it."""

from chanmesh.wire.peer import AttemptKind, TraceRequest
from tests.support.batches import create_country, start_first_night


def test_audit_ends_when_it_reaches_an_agent_that_has_left_it():
    documents = create_country()
    documents[1]["constraints"]["hub"]["distance"] = 5
    cooperative = start_first_night(documents)
    requests = cooperative.hold_messages(message_type=TraceRequest)
    assert cooperative.run_until(lambda: requests.deliveries, 5)
    audit = cooperative.list_messages(TraceRequest)[0].attempt
    assert audit.kind is AttemptKind.AUDIT
    cooperative.run_for(0.1)
    receiver = next(
        name for name in ("hub", "r0") if audit.number not in cooperative.agents[name].agent.attempts.open
    )
    cooperative.agents[receiver].agent.attempts.leave_attempt(audit.number)
    requests.release()
    cooperative.run_for(3)
    assert [sorted(each.refuted) for each in cooperative.history.epochs[-1:]] == [["r0"]]
    cooperative.check_promises()
