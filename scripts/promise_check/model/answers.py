"""Reads the fields of an answer to `GET /assignment`."""


def get_state(answer):
    """Return the revision in force and its channels."""
    state = (answer or {}).get("in_force", answer or {})
    return (state["revision"], state["assignment"]) if "assignment" in state else (0, {})


def list_refuted_acceptances(answer):
    """A held acceptance is not `excluded` between the end of its refutation and its commit."""
    return {name for name in answer.get("excluded", ()) if f"accepted.{name}" in answer.get("held", {})}


def is_refuted(answer):
    return answer["status"] == "unsatisfiable" or bool(list_refuted_acceptances(answer))
