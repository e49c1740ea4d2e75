"""Authentication and request limits. Limits are per operator, so co-hosted agents are isolated."""

import time
from collections.abc import Awaitable, Callable, Mapping

from aiohttp import web
from aiohttp.typedefs import Handler

from chanmesh import limits
from chanmesh.agent.api.backend import Backend
from chanmesh.agent.memory import InsufficientMemoryError
from chanmesh.net.http_tokens import is_authorized
from chanmesh.net.rate_limit import RateLimit
from chanmesh.net.responses import create_error_response

OperatorHandler = Callable[[web.Request, str, Backend], Awaitable[web.Response]]


class Quota:
    """One operator's request rate, and its number of requests in progress."""

    __slots__ = ("_active_count", "_rate_limit")

    def __init__(self) -> None:
        self._rate_limit = RateLimit(
            limits.MAX_REQUEST_RATE, limits.MAX_REQUEST_BURST / limits.MAX_REQUEST_RATE
        )
        self._active_count = 0

    def acquire(self, now: float) -> None:
        if self._active_count >= limits.MAX_CONCURRENT_REQUEST_COUNT:
            raise web.HTTPTooManyRequests(
                text=f"the limit is {limits.MAX_CONCURRENT_REQUEST_COUNT} concurrent requests"
            )
        if not self._rate_limit.try_acquire(now):
            raise web.HTTPTooManyRequests(text=f"the limit is {limits.MAX_REQUEST_RATE} requests a second")
        self._active_count += 1

    def release(self) -> None:
        self._active_count -= 1


class Admission:
    def __init__(self, services: Mapping[str, Backend]) -> None:
        self._services = services
        self._quotas: dict[str, Quota] = {}

    def _authenticate(self, request: web.Request) -> tuple[str, Backend]:
        """Return the operator in the path or, if the path has none, the one that owns the token.

        An unknown operator and a wrong token get the same response.
        """
        operator = request.match_info.get("operator")
        for name in self._services if operator is None else (operator,):
            service = self._services.get(name)
            if service is not None and is_authorized(request, service.token):
                return name, service
        raise web.HTTPUnauthorized(text="expected 'Authorization: Bearer TOKEN' with this operator's token")

    def protect(self, handler: OperatorHandler) -> Handler:
        async def handle_request(request: web.Request) -> web.Response:
            operator, service = self._authenticate(request)
            quota = self._quotas.get(operator)
            if quota is None:
                quota = self._quotas[operator] = Quota()
            quota.acquire(time.monotonic())
            try:
                return await handler(request, operator, service)
            except InsufficientMemoryError as error:
                return create_error_response(413, str(error))
            finally:
                quota.release()

        return handle_request
