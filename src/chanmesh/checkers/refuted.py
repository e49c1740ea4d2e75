"""What the answers for one epoch must say while it leaves out refuted revisions."""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence

from chanmesh.checkers.problem import JsonObject, Problem, get_neighbour, get_terms


def get_in_force(result: JsonObject) -> JsonObject | None:
    """Return the `operator`, `revision`, `assignment` and `held` that `result` puts in force, or None."""
    if result["status"] not in ("pending", "unsatisfiable"):
        in_force = result
    elif not (in_force := result.get("in_force") or {}):
        return None
    fields = {key: in_force.get(key) for key in ("revision", "assignment")}
    return {"operator": result["operator"], **fields, "held": result.get("held", {})}


def is_refuted(result: JsonObject) -> bool:
    """Return whether `result` says that its revision is refuted, which is `incomplete` for acceptances."""
    is_acceptor = result["status"] == "incomplete" and result.get("held") and result.get("refuted_count")
    return bool(is_acceptor or result["status"] == "unsatisfiable")


def is_global_refutation(results: Sequence[JsonObject]) -> bool:
    """Return whether every one of `results` is unsatisfiable with no revision in force."""
    return all(result["status"] == "unsatisfiable" and not get_in_force(result) for result in results)


def find_excluded(in_force: Problem, saved: Problem) -> dict[str, set[str]]:
    """Return, for each operator, the constraints on its cells that bind in `saved` and not in `in_force`."""
    honoured = {(operator, entry): definition for operator, entry, _, definition in in_force.relations}
    excluded: dict[str, set[str]] = {}
    for operator, entry, _, definition in saved.relations:
        section, _, name = entry.partition(".")
        other = honoured.get((operator, entry))
        if section == "rules" or other is definition or (other and get_terms(other) == get_terms(definition)):
            continue
        excluded.setdefault(operator, set()).add(name)
        excluded.setdefault(get_neighbour(definition), set()).add(f"{operator}/{name}")
    return excluded


def expand_wildcards(reported: Iterable[str], expected: Collection[str]) -> set[str]:
    """Replace each "operator/*" in `reported` by that operator's names in `expected`, if there are any."""
    names: set[str] = set()
    for name in reported:
        matches = [other for other in expected if name.endswith("/*") and other.startswith(name[:-1])]
        names.update(matches or [name])
    return names


def check_fields(result: JsonObject) -> Iterator[str]:
    """Describe each field that the status of `result` does not allow."""
    status, in_force = result["status"], result.get("in_force")
    if status in ("pending", "unsatisfiable"):
        if result.get("assignment") is not None:
            yield f"has an assignment with status {status!r}"
    elif in_force is not None:
        yield f"has in_force with status {status!r}"
    if status == "solved" and result.get("held"):
        yield f"holds {sorted(result['held'])} with status 'solved'"
    # A refuted revision can be in force without some of its links, entries or moves into the band plan.
    highest = result["revision"] - (not any(map(result.get, ("unverified", "held", "outside_band_plan"))))
    if status == "unsatisfiable" and in_force and not 1 <= in_force["revision"] <= highest:
        yield f"has revision {in_force['revision']} in force, and revision {result['revision']} refuted"


def check_refuted_counts(results: Sequence[JsonObject], operator_count: int) -> Iterator[str]:
    """Check `refuted_count` in the answers that some of `operator_count` operators gave for one epoch."""
    statuses = Counter(result["status"] for result in results)
    ((refuted_count, _),) = Counter(result.get("refuted_count", 0) for result in results).most_common(1)
    for result in results:
        if (count := result.get("refuted_count", 0)) != refuted_count:
            yield f"{result['operator']}: refuted_count is {count}, but most results have {refuted_count}"
    maximum = operator_count - sum(each["status"] != "pending" and not is_refuted(each) for each in results)
    is_omitted = refuted_count == 0 and is_global_refutation(results)
    if not is_omitted and not statuses["unsatisfiable"] <= refuted_count <= maximum:
        yield (
            f"refuted_count is {refuted_count}, but {statuses['unsatisfiable']} of {len(results)} results "
            "are unsatisfiable"
        )
