PYTHON ?= python3
BIN := .venv/bin
# The "auto" of pytest-xdist counts all cores of the machine, also those outside the CPU affinity.
CORE_COUNT = $(shell nproc)
QUICK_TESTS := tests/test_architecture.py tests/model tests/core tests/recovery tests/clearance \
	tests/search/test_attempts.py tests/product/test_api.py tests/product/test_commands.py
export PATH := $(CURDIR)/$(BIN):$(PATH)

.PHONY: demo test test-quick lint install test-tools lock journal-index

demo: .venv/.runtime-installed
	bash examples/demo.sh

test: install test-tools
	$(BIN)/pytest --numprocesses $(CORE_COUNT) --maxprocesses 16 --dist worksteal

test-quick: install
	$(BIN)/pytest --numprocesses $(CORE_COUNT) --maxprocesses 8 -m "not slow" $(QUICK_TESTS)

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

install: .venv/.installed

.venv/.runtime-installed: requirements.lock pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --constraint requirements.lock --editable .
	$(BIN)/python -m compileall -q src
	touch $@

.venv/.installed: .venv/.runtime-installed
	$(BIN)/pip install --quiet --requirement requirements.lock
	touch $@

test-tools:
	bash scripts/install-test-tools.sh

lock:
	uv pip compile --quiet --universal --python-version 3.11 --no-header --no-annotate \
		--all-extras --group dev pyproject.toml --output-file requirements.lock

journal-index:
	$(PYTHON) scripts/index_journal.py
