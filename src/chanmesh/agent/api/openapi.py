"""The OpenAPI description. Its schemas are generated from the structs that the server encodes."""

from collections.abc import Mapping
from functools import cache

import msgspec

from chanmesh import limits
from chanmesh.agent.api.requests import DEFAULT_POLL_TIMEOUT_S
from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation
from chanmesh.model.replies import ErrorReply, WriteReply
from chanmesh.model.result import AgentStatus, Result

Json = dict[str, object]

_REFERENCE = "#/components/schemas/{name}"
_COUNTER: Json = {"type": "integer", "minimum": 0}
_ERROR_DESCRIPTIONS = {
    400: "The request is invalid. Nothing was changed.",
    401: "The token is missing or is not this operator's.",
    404: "The epoch is not in this agent's history, or has no explanation.",
    408: "The body arrived too slowly.",
    409: "The Idempotency-Key was used for another request, or the agent needs a whole document.",
    412: "If-Match does not name the saved revision.",
    413: f"The body exceeds {limits.MAX_DOCUMENT_BYTES} bytes.",
    429: "A limit on the request rate or on concurrent requests was reached.",
    503: "The latest epoch cannot be established, or the store failed.",
}
_WRITE_ERRORS = (400, 408, 409, 412, 413)


def _refer_to(cls: type) -> Json:
    return {"$ref": _REFERENCE.format(name=cls.__name__)}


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


def _describe_document_path() -> Json:
    headers = {"ETag": {"description": 'The revision, such as "3".', "schema": {"type": "string"}}}
    key_schema: Json = {"type": "string", "minLength": 1, "maxLength": limits.MAX_IDEMPOTENCY_KEY_LENGTH}
    parameters = [
        _describe_parameter("header", "If-Match", {"type": "string"}, "Save only over this revision."),
        _describe_parameter("header", "Idempotency-Key", key_schema, "A repeat returns the first revision."),
    ]

    def describe_write(identifier: str, summary: str, media_type: str, schema: Json) -> Json:
        response = {
            **_describe_response("The revision is durable.", _refer_to(WriteReply)),
            "headers": headers,
        }
        content = {name: {"schema": schema} for name in (media_type, "application/toml")}
        body = {"required": True, "content": content}
        return _describe_operation(
            identifier, summary, response, _WRITE_ERRORS, parameters=parameters, requestBody=body
        )

    document = {**_describe_response("The saved document.", _refer_to(Document)), "headers": headers}
    return {
        "get": _describe_operation("getDocument", "Read the saved document", document, (400,)),
        "put": describe_write(
            "replaceDocument", "Replace the document", "application/json", _refer_to(Document)
        ),
        "patch": describe_write(
            "patchDocument", "Apply a JSON Merge Patch", "application/merge-patch+json", {"type": "object"}
        ),
    }


def _describe_paths() -> Mapping[str, Json]:
    timeout: Json = {"type": "number", "exclusiveMinimum": 0, "maximum": limits.MAX_POLL_TIMEOUT_S}
    query = [
        _describe_parameter("query", "epoch", _COUNTER, "Read this epoch instead of the latest."),
        _describe_parameter("query", "after", _COUNTER, "Wait for an epoch above this one."),
        _describe_parameter("query", "revision", _COUNTER, "Wait for an epoch that covers this revision."),
        _describe_parameter(
            "query", "timeout", timeout, f"Seconds to wait; default {DEFAULT_POLL_TIMEOUT_S:g}."
        ),
    ]
    result = _describe_response(
        "The result. A long poll that times out returns the current one.", _refer_to(Result)
    )
    explanation = _describe_response("This operator's entries in the refutation.", _refer_to(Explanation))
    status = _describe_response("The agent's local state.", _refer_to(AgentStatus))
    metrics = _describe_response("Prometheus text format.", {"type": "string"}, "text/plain")
    health = _describe_response("Connected to a coordinator.", {"type": "object"})
    reads = {
        "assignment": _describe_operation(
            "getAssignment", "Read an epoch", result, (400, 404), parameters=query
        ),
        "explanation": _describe_operation("getExplanation", "Explain a refutation", explanation, (400, 404)),
        "status": _describe_operation("getStatus", "Read the agent's progress", status, (400,)),
        "metrics": _describe_operation("getOperatorMetrics", "Read the agent's metrics", metrics),
        "healthz": _describe_operation("getOperatorHealth", "Check that the agent is ready", health),
    }
    resources: dict[str, Json] = {
        "document": _describe_document_path(),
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
    structs = (Document, Result, AgentStatus, Explanation, WriteReply, ErrorReply)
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
