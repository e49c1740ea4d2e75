"""Authentication and request limits. Limits are per operator, so co-hosted agents are isolated."""

import hmac
import time
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass

from aiohttp import web
from aiohttp.typedefs import Handler

from chanmesh import limits
from chanmesh.agent.api.backend import Backend

OperatorHandler = Callable[[web.Request, str, Backend], Awaitable[web.Response]]


@dataclass(slots=True)
class Quota:
    """A token bucket for the request rate, and the number of requests in progress."""

    credit: float
    updated_at: float
    active_count: int = 0

    def acquire(self, now: float) -> None:
        refill = (now - self.updated_at) * limits.MAX_REQUEST_RATE
        self.credit, self.updated_at = min(limits.MAX_REQUEST_BURST, self.credit + refill), now
        if self.credit < 1:
            raise web.HTTPTooManyRequests(text=f"the limit is {limits.MAX_REQUEST_RATE} requests a second")
        if self.active_count >= limits.MAX_CONCURRENT_REQUEST_COUNT:
            raise web.HTTPTooManyRequests(
                text=f"the limit is {limits.MAX_CONCURRENT_REQUEST_COUNT} concurrent requests"
            )
        self.credit -= 1
        self.active_count += 1

    def release(self) -> None:
        self.active_count -= 1


class Admission:
    def __init__(self, services: Mapping[str, Backend]) -> None:
        self._services = services
        self._quotas: dict[str, Quota] = {}

    def _authenticate(self, request: web.Request) -> tuple[str, Backend]:
        """Return the operator in the path or, if the path has none, the one that owns the token.

        An unknown operator and a wrong token get the same response.
        """
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        token = token.strip()
        if scheme.lower() == "bearer" and token and token.isascii():
            operator = request.match_info.get("operator")
            for name in self._services if operator is None else (operator,):
                service = self._services.get(name)
                if service is not None and hmac.compare_digest(token, service.token):
                    return name, service
        raise web.HTTPUnauthorized(text="expected 'Authorization: Bearer TOKEN' with this operator's token")

    def protect(self, handler: OperatorHandler) -> Handler:
        async def handle_request(request: web.Request) -> web.Response:
            operator, service = self._authenticate(request)
            now = time.monotonic()
            quota = self._quotas.get(operator)
            if quota is None:
                quota = self._quotas[operator] = Quota(limits.MAX_REQUEST_BURST, now)
            quota.acquire(now)
            try:
                return await handler(request, operator, service)
            finally:
                quota.release()

        return handle_request
