# Every target installs what it needs inside the checkout: .venv, .tools and target.

PYTHON ?= python3
VENV := .venv/bin
OLD_DUCKDB_VERSIONS := 1.4.5 1.5.6
PYTHON_SOURCES := harness bench $(wildcard clients/python/src)
# Each test worker runs a cluster of ten processes.
TEST_WORKERS ?= $(shell n=$$(nproc); echo $$((n < 3 ? 3 : n > 8 ? 8 : n)))

.PHONY: build test test-rust test-python demo bench history lint tools libduckdb check-prerequisites

build: libduckdb
	cargo build --release --locked

test: test-rust test-python

test-rust: libduckdb
	cargo test --workspace --locked

test-python: build tools
	$(VENV)/pytest -n $(TEST_WORKERS) $(ARGS)

demo: build .venv/installed
	$(VENV)/python -m bench.demo $(ARGS)

bench: build .venv/installed
	$(VENV)/python -m bench.freight run $(ARGS)

history: build .venv/installed
	$(VENV)/python -m tests.history $(ARGS)

lint: check-prerequisites .venv/installed
	cargo fmt --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	$(VENV)/ruff check .
	$(VENV)/ruff format --check .
	$(VENV)/mypy $(PYTHON_SOURCES)

tools: .venv/installed $(OLD_DUCKDB_VERSIONS:%=.tools/duckdb-%/installed)

libduckdb: check-prerequisites
	@scripts/fetch-libduckdb

check-prerequisites:
	@PYTHON=$(PYTHON) scripts/check-prerequisites

.venv/installed: requirements-dev.txt | check-prerequisites
	$(PYTHON) -m venv .venv
	$(VENV)/pip install --quiet --disable-pip-version-check -r requirements-dev.txt
	touch $@

.tools/duckdb-%/installed: | .venv/installed
	$(VENV)/pip install --quiet --disable-pip-version-check --upgrade --target $(@D) duckdb==$*
	touch $@
