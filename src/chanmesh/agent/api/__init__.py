"""The agent's HTTP API and web page, for its own operator only. `openapi.py` describes it."""

from chanmesh.agent.api.application import create_application

__all__ = ["create_application"]
