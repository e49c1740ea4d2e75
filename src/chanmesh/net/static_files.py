"""Serves a web page's files. They hold no data, so they need no token."""

import json
from importlib.resources import files

from aiohttp import web

from chanmesh import limits
from chanmesh.model.glossary import GLOSSARY

_CONTENT_TYPES = {"html": "text/html", "css": "text/css", "js": "text/javascript"}
_HEADERS = {
    "Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
    "img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}
_FILE_NAME = r"{name:[a-z-]{1,32}\.(?:css|js)}"


async def _get_glossary(request: web.Request) -> web.Response:
    exports = {**GLOSSARY, "MAX_WAITING_FOR_COUNT": limits.MAX_WAITING_FOR_COUNT}
    text = "".join(f"export const {name} = {json.dumps(value)};\n" for name, value in exports.items())
    return web.Response(text=text, content_type=_CONTENT_TYPES["js"], headers=_HEADERS)


def add_page_routes(application: web.Application, package: str) -> None:
    """Serve the directory `static` of `package` at the root, and the modules of both pages at /common."""

    async def get_file(request: web.Request) -> web.Response:
        name = request.match_info.get("name", "index.html")
        path = files("chanmesh.net" if request.path.startswith("/common/") else package) / "static" / name
        if not path.is_file():
            raise web.HTTPNotFound
        content_type = _CONTENT_TYPES[name.rpartition(".")[2]]
        return web.Response(
            body=path.read_bytes(), content_type=content_type, charset="utf-8", headers=_HEADERS
        )

    application.router.add_get("/common/glossary.js", _get_glossary)
    application.add_routes(
        web.get(path, get_file) for path in ("/", f"/{_FILE_NAME}", f"/common/{_FILE_NAME}")
    )
