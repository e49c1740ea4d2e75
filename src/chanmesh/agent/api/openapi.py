"""The OpenAPI description. Its schemas are generated from the structs that the server encodes."""

from collections.abc import Mapping
from functools import cache

import msgspec

from chanmesh import limits
from chanmesh.agent.api import radios_openapi
from chanmesh.model.availability import ChannelAvailability
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.consent import CellDisclosure, ConsentDecision, IncomingConstraint
from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation
from chanmesh.model.frequencies import UNIT_EXPONENTS
from chanmesh.model.replies import ErrorReply, WriteReply
from chanmesh.model.result import AgentStatus, Result, Retuning
from chanmesh.model.upload import Conversion, Upload
from chanmesh.model.what_if import WhatIfResult

Json = dict[str, object]

_REFERENCE = "#/components/schemas/{name}"
_COUNTER: Json = {"type": "integer", "minimum": 0}
_FLAG: Json = {"type": "boolean"}
_ERROR_DESCRIPTIONS = {
    400: "The request is invalid. Nothing was changed.",
    401: "The token is missing or is not this operator's.",
    404: "The epoch is not in this agent's history, or has no explanation.",
    408: "The body arrived too slowly.",
    409: "The request conflicts with the saved state, or changes consent without force=true.",
    412: "If-Match does not name the saved revision.",
    413: f"The body exceeds {limits.MAX_DOCUMENT_BYTES} bytes.",
    429: "A limit on the request rate or on concurrent requests was reached.",
    503: "The latest epoch cannot be established, or the store or its mirror failed.",
}
_WRITE_ERRORS = (400, 408, 409, 412, 413)


def _refer_to(cls: type) -> Json:
    return {"$ref": _REFERENCE.format(name=cls.__name__)}


_LOCAL_READS: dict[str, tuple[str, str, Json]] = {
    "band-plan": (
        "getBandPlan",
        "The cooperative's band plan",
        {"anyOf": [_refer_to(BandPlan), {"type": "null"}]},
    ),
    "neighbour-constraints": (
        "listNeighbourConstraints",
        "The neighbours' constraints on own cells",
        {"type": "array", "items": _refer_to(IncomingConstraint)},
    ),
    "retunings": (
        "listRetunings",
        "The retunings in the history",
        {"type": "array", "items": _refer_to(Retuning)},
    ),
    "disclosure": (
        "getDisclosure",
        "How many of each cell's channels each neighbour was shown",
        {"type": "object", "additionalProperties": _refer_to(CellDisclosure)},
    ),
}


def _describe_parameter(location: str, name: str, schema: Json, description: str) -> Json:
    is_required = location == "path"
    return {
        "in": location,
        "name": name,
        "required": is_required,
        "schema": schema,
        "description": description,
    }


def _describe_response(description: str, schema: Json, media_type: str = "application/json") -> Json:
    return {"description": description, "content": {media_type: {"schema": schema}}}


def _describe_operation(
    identifier: str, summary: str, response: Json, errors: tuple[int, ...] = (), **fields: object
) -> Json:
    statuses = (*errors, 503) if fields.get("security") == [] else (*errors, 401, 429, 503)
    failures = {
        str(status): _describe_response(_ERROR_DESCRIPTIONS[status], _refer_to(ErrorReply))
        for status in sorted(statuses)
    }
    return {
        "operationId": identifier,
        "summary": summary,
        "responses": {"200": response, **failures},
        **fields,
    }


def _describe_body(schema: Json, media_type: str = "application/json") -> Json:
    return {
        "required": True,
        "content": {name: {"schema": schema} for name in (media_type, "application/toml")},
    }


def _describe_writes() -> dict[str, Json]:
    headers = {"ETag": {"description": 'The revision, such as "3".', "schema": {"type": "string"}}}
    key_schema: Json = {"type": "string", "minLength": 1, "maxLength": limits.MAX_IDEMPOTENCY_KEY_LENGTH}
    parameters = [
        _describe_parameter("header", "If-Match", {"type": "string"}, "Save only over this revision."),
        _describe_parameter("header", "Idempotency-Key", key_schema, "A repeat returns the first revision."),
        _describe_parameter("query", "force", _FLAG, "Confirm the changes of consent."),
    ]
    reply = {**_describe_response("The revision is durable.", _refer_to(WriteReply)), "headers": headers}

    def describe_write(identifier: str, summary: str, body: Json | None = None) -> Json:
        operation = _describe_operation(identifier, summary, reply, _WRITE_ERRORS, parameters=parameters)
        return operation if body is None else {**operation, "requestBody": body}

    document = {**_describe_response("The document.", _refer_to(Document)), "headers": headers}
    query = [
        _describe_parameter("query", "in_force", _FLAG, "Read the document in force, not the saved one.")
    ]
    patch_body = _describe_body({"type": "object"}, "application/merge-patch+json")
    revert = describe_write("revertDocument", "Save the document in force again")
    expected = _describe_parameter("query", "revision", _COUNTER, "Fail unless this revision is in force.")
    patch = describe_write("patchDocument", "Apply a JSON Merge Patch", patch_body)
    unshare = _describe_parameter("query", "unshare", _FLAG, "Has no effect.")
    put = describe_write("replaceDocument", "Replace the document", _describe_body(_refer_to(Document)))
    defer = _describe_parameter("query", "defer_offline", _FLAG, "If frozen, leave out offline neighbours.")
    draft = _describe_response("What a replacement is compared with.", _refer_to(Document))
    decision_body = _describe_body(_refer_to(ConsentDecision))
    return {
        "document": {
            "get": _describe_operation(
                "getDocument", "Read the document", document, (400,), parameters=query
            ),
            "put": {**put, "parameters": [*parameters, defer]},
            "patch": {**patch, "parameters": [*parameters, unshare]},
        },
        "draft": {"get": _describe_operation("getDraft", "Read a frozen agent's draft", draft, (400, 409))},
        "consent": {"post": describe_write("decideConsent", "Accept or decline constraints", decision_body)},
        "revert": {"post": {**revert, "parameters": [*parameters, expected]}},
    }


def _describe_what_if(timeout: Json) -> Json:
    query = [
        _describe_parameter("query", "local", _FLAG, "Ask no neighbour."),
        _describe_parameter("query", "disclose", _FLAG, "Confirm the disclosures of asking the neighbours."),
        _describe_parameter("query", "timeout", timeout, "Seconds to search; default 30."),
    ]
    properties = {
        "document": _refer_to(Document),
        "patch": {"type": "object"},
        "consent": _refer_to(ConsentDecision),
    }
    body = _describe_body(
        {"type": "object", "properties": properties, "minProperties": 1, "maxProperties": 1}
    )
    answer = _describe_response("What a save would do. Nothing was saved.", _refer_to(WhatIfResult))
    return _describe_operation(
        "runWhatIf", "Try a change", answer, (400, 408, 413), parameters=query, requestBody=body
    )


def _describe_conversion() -> Json:
    properties = {"text": {"type": "string"}, "allows_withdrawn": {"type": "boolean"}}
    body = _describe_body({"type": "object", "properties": properties, "required": ["text"]})
    channels = {"channels": {"type": "array", "items": _COUNTER}}
    answer = _describe_response("The channel numbers.", {"type": "object", "properties": channels})
    return _describe_operation(
        "convertChannels", "Expand ranges and frequencies", answer, (400, 408, 413), requestBody=body
    )


def _describe_spreadsheets() -> dict[str, Json]:
    conversion = _describe_response("The patch, or every error. Nothing was saved.", _refer_to(Conversion))
    table = _describe_response("One row for each cell.", {"type": "string"}, "text/csv")
    unit = _describe_parameter(
        "query", "unit", {"enum": list(UNIT_EXPONENTS)}, "The unit of the frequencies."
    )
    body = _describe_body(_refer_to(Upload))
    return {
        "tables": {
            "post": _describe_operation(
                "convertTables",
                "Convert spreadsheets to a patch",
                conversion,
                (400, 408, 409, 413),
                requestBody=body,
            )
        },
        "export": {
            "get": _describe_operation(
                "exportChannels", "Export the targets", table, (400, 409), parameters=[unit]
            )
        },
    }


def _describe_radio_operation(operation: radios_openapi.Operation, timeout: Json) -> Json:
    fields: Json = (
        {} if operation.body is None else {"requestBody": _describe_body(_refer_to(operation.body))}
    )
    if operation.timeout_description:
        fields["parameters"] = [
            _describe_parameter("query", "timeout", timeout, operation.timeout_description)
        ]
    reply = _describe_response("Its effects are durable.", _refer_to(operation.reply))
    description = _describe_operation(
        operation.identifier, operation.summary, reply, operation.errors, **fields
    )
    return {operation.method: description}


def _describe_paths() -> Mapping[str, Json]:
    timeout: Json = {"type": "number", "exclusiveMinimum": 0, "maximum": limits.MAX_POLL_TIMEOUT_S}
    query = [
        _describe_parameter("query", "epoch", _COUNTER, "Read this epoch instead of the latest."),
        _describe_parameter(
            "query", "after", _COUNTER, "Wait for an epoch above this one, skipping no change."
        ),
        _describe_parameter("query", "revision", _COUNTER, "Wait for an epoch that covers this revision."),
        _describe_parameter(
            "query", "timeout", timeout, "Seconds to wait; default 30 for a long poll, otherwise 10."
        ),
    ]
    result = _describe_response(
        "The result. A long poll that times out returns the current one.", _refer_to(Result)
    )
    explanation = _describe_response("This operator's entries in the refutation.", _refer_to(Explanation))
    status = _describe_response("The agent's local state.", _refer_to(AgentStatus))
    metrics = _describe_response("Prometheus text format.", {"type": "string"}, "text/plain")
    health = _describe_response("Connected to a coordinator.", {"type": "object"})
    availability = _describe_response("What blocks the cell's channels.", _refer_to(ChannelAvailability))
    cell = {**_describe_parameter("query", "cell", {"type": "string"}, "An own cell."), "required": True}
    reads = {
        "availability": _describe_operation(
            "getAvailability", "Find the free channels of a cell", availability, (400,), parameters=[cell]
        ),
        "assignment": _describe_operation(
            "getAssignment", "Read an epoch", result, (400, 404), parameters=query
        ),
        "explanation": _describe_operation("getExplanation", "Explain a refutation", explanation, (400, 404)),
        "status": _describe_operation("getStatus", "Read the agent's progress", status, (400,)),
        "metrics": _describe_operation("getOperatorMetrics", "Read the agent's metrics", metrics),
        "healthz": _describe_operation("getOperatorHealth", "Check that the agent is ready", health),
    }
    for name, (identifier, summary, schema) in _LOCAL_READS.items():
        reads[name] = _describe_operation(identifier, summary, _describe_response(summary, schema), (400,))
    resources: dict[str, Json] = {
        **_describe_writes(),
        "what-if": {"post": _describe_what_if(timeout)},
        "channels": {"post": _describe_conversion()},
        **_describe_spreadsheets(),
        **{
            name: _describe_radio_operation(each, timeout) for name, each in radios_openapi.OPERATIONS.items()
        },
        **{name: {"get": read} for name, read in reads.items()},
    }
    operator = [_describe_parameter("path", "operator", {"type": "string"}, "The operator's name.")]
    return {
        **{
            f"/v1/operators/{{operator}}/{name}": {"parameters": operator, **item}
            for name, item in resources.items()
        },
        "/metrics": {"get": _describe_operation("getMetrics", "Read the token's agent's metrics", metrics)},
        "/healthz": {
            "get": _describe_operation("getHealth", "Check that every agent is ready", health, security=[])
        },
    }


@cache
def build_description() -> Json:
    structs = (
        Document,
        Result,
        AgentStatus,
        Explanation,
        WriteReply,
        ErrorReply,
        BandPlan,
        CellDisclosure,
        ChannelAvailability,
        ConsentDecision,
        IncomingConstraint,
        Retuning,
        WhatIfResult,
        Upload,
        Conversion,
        *radios_openapi.STRUCTS,
    )
    _, schemas = msgspec.json.schema_components(structs, ref_template=_REFERENCE)
    return {
        "openapi": "3.1.0",
        "info": {"title": "chanmesh agent API", "version": "1"},
        "security": [{"token": []}],
        "paths": _describe_paths(),
        "components": {
            "schemas": schemas,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }
