"""Routes and request handlers."""

from collections.abc import Callable, Mapping
from functools import partial

from aiohttp import web

from chanmesh import limits
from chanmesh.agent.api import documents, radios, spreadsheets
from chanmesh.agent.api.admission import Admission
from chanmesh.agent.api.backend import Backend
from chanmesh.agent.api.requests import check_query, parse_assignment_query
from chanmesh.errors import InputError, UndecidedError
from chanmesh.net.http_tokens import enable_signed_requests
from chanmesh.net.responses import create_json_response, translate_errors
from chanmesh.net.static_files import add_page_routes

HostMetrics = Callable[[], Mapping[str, float]]

OPERATOR_PATH = "/v1/operators/{operator}"

LOCAL_READS: dict[str, Callable[[Backend], object]] = {
    "status": lambda service: service.get_status(),
    "band-plan": lambda service: service.get_band_plan(),
    "neighbour-constraints": lambda service: service.list_neighbour_constraints(),
    "retunings": lambda service: service.list_retunings(),
    "disclosure": lambda service: service.get_disclosure(),
}
"""The resources that need no registry."""


async def get_assignment(request: web.Request, operator: str, service: Backend) -> web.Response:
    query = parse_assignment_query(request)
    result = await service.read_assignment(
        epoch=query.epoch, after=query.after, revision=query.revision, timeout_s=query.timeout_s
    )
    return create_json_response(result)


async def get_explanation(request: web.Request, operator: str, service: Backend) -> web.Response:
    check_query(request)
    return create_json_response(await service.get_explanation())


async def get_availability(request: web.Request, operator: str, service: Backend) -> web.Response:
    check_query(request, ("cell",))
    if "cell" not in request.query:
        raise InputError("missing query parameter 'cell'")
    return create_json_response(await service.find_availability(request.query["cell"]))


async def get_local_state(
    read: Callable[[Backend], object], request: web.Request, operator: str, service: Backend
) -> web.Response:
    check_query(request)
    return create_json_response(read(service))


async def get_metrics(
    get_host_metrics: HostMetrics, request: web.Request, operator: str, service: Backend
) -> web.Response:
    # Imported on demand: an agent that is never scraped saves the memory of prometheus_client.
    from chanmesh.agent.api.metrics import CONTENT_TYPE, render_metrics

    body = render_metrics(service.get_status(), service.radios.count_retunings(), get_host_metrics())
    return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE})


async def get_readiness(request: web.Request, operator: str, service: Backend) -> web.Response:
    if not service.is_ready:
        raise UndecidedError("the agent has no session with the coordinator")
    return create_json_response({"status": "ok"})


async def get_host_readiness(services: Mapping[str, Backend], request: web.Request) -> web.Response:
    """Needs no token, for probes. It discloses one bit."""
    if not all(service.is_ready for service in services.values()):
        raise UndecidedError("an agent has no session with the coordinator")
    return create_json_response({"status": "ok"})


async def get_description(request: web.Request) -> web.Response:
    from chanmesh.agent.api.openapi import build_description

    return create_json_response(build_description())


def create_application(
    services: Mapping[str, Backend], get_host_metrics: HostMetrics = dict
) -> web.Application:
    """Serve every operator in `services`, which is read at each request.

    Run it with `handler_cancellation=True`, so that a long poll ends when its client disconnects.
    """
    protect = Admission(services).protect
    serve_metrics = protect(partial(get_metrics, get_host_metrics))
    application = web.Application(middlewares=[translate_errors], client_max_size=limits.MAX_DOCUMENT_BYTES)
    enable_signed_requests(application)
    application.add_routes(
        [
            web.get(f"{OPERATOR_PATH}/assignment", protect(get_assignment)),
            web.get(f"{OPERATOR_PATH}/document", protect(documents.get_document)),
            web.put(f"{OPERATOR_PATH}/document", protect(documents.replace_document)),
            web.patch(f"{OPERATOR_PATH}/document", protect(documents.patch_document)),
            web.get(f"{OPERATOR_PATH}/draft", protect(documents.get_draft)),
            web.post(f"{OPERATOR_PATH}/consent", protect(documents.decide_consent)),
            web.post(f"{OPERATOR_PATH}/revert", protect(documents.revert_document)),
            web.post(f"{OPERATOR_PATH}/what-if", protect(documents.run_what_if)),
            web.post(f"{OPERATOR_PATH}/channels", protect(documents.convert_channels)),
            web.post(f"{OPERATOR_PATH}/tables", protect(spreadsheets.convert_tables)),
            web.get(f"{OPERATOR_PATH}/export", protect(spreadsheets.export_channels)),
            web.get(f"{OPERATOR_PATH}/explanation", protect(get_explanation)),
            web.get(f"{OPERATOR_PATH}/availability", protect(get_availability)),
            *(
                web.get(f"{OPERATOR_PATH}/{name}", protect(partial(get_local_state, read)))
                for name, read in LOCAL_READS.items()
            ),
            *(
                web.route(method, f"{OPERATOR_PATH}/{name}", protect(handler))
                for method, name, handler in radios.ROUTES
            ),
            web.get(f"{OPERATOR_PATH}/metrics", serve_metrics),
            web.get(f"{OPERATOR_PATH}/healthz", protect(get_readiness)),
            web.get("/metrics", serve_metrics),
            web.get("/healthz", partial(get_host_readiness, services)),
            web.get("/openapi.json", get_description),
        ]
    )
    add_page_routes(application, "chanmesh.agent.api")
    return application
