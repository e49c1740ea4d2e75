"""The import rules of docs/architecture.md. Deferred and type-only imports count too."""

import ast
import re
import subprocess
import sys
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).parents[1] / "src" / "chanmesh"

UTILITIES = {"backoff", "errors", "files", "limits", "ranges", "versions"}
FOUNDATION = UTILITIES | {"model"}
CORE = FOUNDATION | {"wire", "core.io", "core.options", "core.timeline", "core.transaction"}
ALLOWED_IMPORTS = {
    **{name: set() for name in sorted(UTILITIES)},
    "logs": set(),
    "collector": {"huge_pages"},
    "huge_pages": set(),
    "model": {"errors", "limits", "ranges"},
    "checkers": {"errors"},
    "testing.air": {"checkers"},
    "testing.history": {"errors", "checkers", "testing.air"},
    "search": FOUNDATION | {"wire.fields", "wire.search"},
    "wire": FOUNDATION,
    "core.timeline": {"core.transaction"},
    "core.io": {"wire"},
    "core.transaction": {"core.io"},
    "core.options": {"search.options"},
    "core.consent": CORE | {"search.interface"},
    "core.sealing": {"errors"},
    "core.recovery": CORE | {"core.consent", "core.sealing"},
    "core.agent": CORE
    | {"core.consent", "core.recovery", "core.sealing"}
    | {"search", "checkers.derivation_step", "checkers.counting_step", "checkers.coded_step"}
    | {"checkers.dead_end_step"},
    "core.leader": UTILITIES
    | {"wire.control", "wire.peer", "core.io", "core.options", "core.timeline", "core.transaction"},
    "clearance": CORE | {"core.agent.committed_view", "hooks.run_selection", "hooks.unstored_stops"},
    "migration": CORE
    | {
        "core.agent",
        "core.consent",
        "core.leader.rows",
        "core.recovery",
        "core.sealing",
        "search.derivation",
    },
    "net": FOUNDATION | {"wire"},
    "hooks": FOUNDATION,
    "radio_client": FOUNDATION,
    "client": FOUNDATION | {"net.http_client", "radio_client"},
    "testing.workloads": FOUNDATION | {"checkers"},
    "control_protocol": CORE | {"net"},
    "control_client": CORE | {"control_protocol", "net"},
    "coordinator": CORE
    | {
        "control_client",
        "control_protocol",
        "core.leader",
        "migration.registry",
        "migration.replica_state",
        "net",
    },
    "agent": CORE
    | {
        "clearance",
        "hooks.run_selection",
        "core.agent",
        "core.consent",
        "core.recovery",
        "migration.converting_agent",
        "migration.store",
        "net",
        "control_client",
        "control_protocol",
    },
    "testing.first_night": {"model"},
    "testing.simulator": CORE
    | {
        "testing.air",
        "testing.first_night",
        "clearance",
        "hooks",
        "core",
        "search",
        "checkers",
        "testing.workloads",
        "net.conditions",
    },
    "testing.launcher": FOUNDATION
    | {
        "agent.directory",
        "agent.recovery_key",
        "agent.store_setup",
        "checkers",
        "client",
        "control_client",
        "control_protocol",
        "coordinator",
        "core.leader.status",
        "net",
        "testing.air",
        "testing.first_night",
        "testing.decision_log",
        "testing.history",
        "testing.stored_results",
        "testing.workloads",
    },
}
"""For each package or module, what it may import besides itself. `cli` may import anything."""
SEARCH_LAYERS = (
    {"arc_consistency", "interface", "options", "sealing"},
    {"derivation", "log_budget", "priority", "ticker"},
    {"problem"},
    {"assignment", "cliques", "keyring", "outbox"},
    {"disclosure", "local_solver"},
    {"scope"},
    {"abt", "counting", "stall"},
    {"hard_regions"},
    {"scheduler"},
    {"engine"},
)
"""The parts of `search`, lowest first. Each imports only from earlier layers."""
HARD_REGION_LAYERS = (
    {"local_search", "spaces"},
    {"regions"},
    {"conflicts"},
    {"driver"},
)
"""The parts of `search.hard_regions`, ordered like `SEARCH_LAYERS`."""
UNRESTRICTED = {
    "cli",
    "__main__",
    "__init__",
    "core.__init__",
    "testing.__init__",
    "testing.decision_log",
    "testing.injection",
    "testing.stored_results",
    "testing.stuck_disk",
}
SANS_IO_PACKAGES = ("search", "wire", "core", "clearance", "hooks")
IO_MODULES = {
    "aiohttp",
    "asyncio",
    "pathlib",
    "socket",
    "sqlite3",
    "ssl",
    "OpenSSL",
    "subprocess",
    "threading",
    "time",
}


def is_within(module, packages):
    return any(f"{module}.".startswith(f"{package}.") for package in packages)


def list_imports():
    """Return (module without the `chanmesh.` prefix, absolute imported name) for every import."""
    imports = []
    for path in sorted(SOURCE_DIRECTORY.rglob("*.py")):
        module = ".".join(path.relative_to(SOURCE_DIRECTORY).with_suffix("").parts)
        for node in ast.walk(ast.parse(path.read_text(encoding="utf-8"))):
            if isinstance(node, ast.Import):
                imports += [(module, alias.name) for alias in node.names]
            elif isinstance(node, ast.ImportFrom):
                assert node.level == 0, f"{module} has a relative import"
                imports += [(module, f"{node.module}.{alias.name}") for alias in node.names]
    return imports


@pytest.fixture(scope="module")
def imports():
    return list_imports()


def test_every_module_has_an_import_rule(imports):
    assert {
        module for module, _ in imports if not is_within(module, {*ALLOWED_IMPORTS, *UNRESTRICTED})
    } == set()


@pytest.mark.parametrize("package", ALLOWED_IMPORTS)
def test_package_imports_only_lower_layers(package, imports):
    allowed = {f"chanmesh.{name}" for name in (package, *ALLOWED_IMPORTS[package])}
    violations = [
        (module, name)
        for module, name in imports
        if is_within(module, [package]) and is_within(name, ["chanmesh"]) and not is_within(name, allowed)
    ]
    assert violations == []


@pytest.mark.parametrize(
    ("package", "layers", "known_edge"),
    [
        ("search", SEARCH_LAYERS, ("engine", "scheduler")),
        ("search.hard_regions", HARD_REGION_LAYERS, ("regions", "local_search")),
    ],
)
def test_search_imports_only_lower_layers(package, layers, known_edge, imports):
    layer_indexes = {part: index for index, layer in enumerate(layers) for part in layer}
    depth = len(package.split("."))
    edges = {
        (module.split(".")[depth], name.split(".")[depth + 1])
        for module, name in imports
        if is_within(module, [package]) and is_within(name, [f"chanmesh.{package}"])
    }
    assert known_edge in edges
    violations = [
        (source, target)
        for source, target in sorted(edges)
        if source != target and layer_indexes[source] <= layer_indexes[target]
    ]
    assert violations == []


def test_sans_io_packages_import_no_clock_file_or_socket_module(imports):
    imported = {(module, name) for module, name in imports if is_within(module, SANS_IO_PACKAGES)}
    assert imported
    assert {(module, name) for module, name in imported if is_within(name, IO_MODULES)} == set()


def test_production_commands_import_no_test_machinery():
    program = """
import sys
from chanmesh.cli.main import COMMANDS, TEST_COMMANDS, main
assert all(main.get_command(None, name) for name in COMMANDS.keys() - TEST_COMMANDS.keys())
print(*sys.modules)
"""
    modules = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert "chanmesh.coordinator.replica.server" in modules
    assert [name for name in modules if is_within(name, ["chanmesh.testing"])] == []


def test_shared_test_helpers_come_from_the_support_package():
    paths = sorted(Path(__file__).parent.rglob("*.py"))
    pattern = re.compile(r"^\s*(from|import) tests(\.\w+)*\.test_", re.MULTILINE)
    assert [path.name for path in paths if pattern.search(path.read_text())] == []
