# Every target installs what it needs inside the checkout: .venv, .tools and target.
# The tests also install the Debian packages that scripts/install-test-packages lists.

PYTHON ?= python3
VENV := .venv/bin
OLD_DUCKDB_VERSIONS := 1.4.5 1.5.6
HTTPFS_VERSIONS := 1.5.5 2.0.0
PYTHON_SOURCES := harness bench clients/python/src
# The systems that `make bench` runs after pagelayer.
COMPARE ?= duckdb-server ducklake
# Tools that tests run through the Python package. Each has its own directory, because their
# dependencies conflict. dbt-core 1.12 downloads a parser from GitHub while it is installed.
CLIENT_dbt := dbt-core==1.11.17 dbt-duckdb==1.12.0
CLIENT_dlt := dlt==1.34.0
CLIENT_sqlmesh := sqlmesh==0.228.4
CLIENT_streamlit := streamlit==1.59.1
CLIENTS := dbt dlt sqlmesh streamlit
# Each test worker runs up to three clusters of ten processes, which mostly wait (journal/test-speed.md).
TEST_WORKERS ?= $(shell n=$$(($$(nproc) * 3 / 4)); echo $$((n < 3 ? 3 : n > 24 ? 24 : n)))

.PHONY: build dist fixtures test-browser test-deployment test-drivers test-superset test test-rust test-python demo bench history replay differential differential-postgres differential-connect differential-reuse simulate fuzz fuzz-requests lint tools libduckdb check-prerequisites install-test-packages

build: libduckdb
	cargo build --release --locked

dist: build .venv/installed
	scripts/build-dist

# The packages come first, because sudo may ask for a password.
test: install-test-packages test-rust test-python

# With --jobs, `nice` lets the release build finish first, because the Python tests wait for it.
test-rust: libduckdb
	nice -n 19 cargo test --workspace --locked --no-run
	cargo test --workspace --locked

# Debian installs haproxy outside a non-root user's PATH.
test-python: build tools
	PATH="$$PATH:/usr/sbin" $(VENV)/pytest -n $(TEST_WORKERS) $(ARGS)

# Needs Chromium and ChromeDriver.
test-browser: build .venv/installed
	$(VENV)/pytest tests/check_status_page.py $(ARGS)

# Needs root, iproute2, HAProxy, Prometheus and systemd-analyze.
test-deployment: dist tools
	unshare --mount --net $(VENV)/pytest tests/check_deployment.py $(ARGS)

# Needs the Debian packages golang-go, golang-github-jackc-pgx-v4-dev and odbc-postgresql.
test-drivers: build .venv/installed .tools/node-postgres/installed
	$(VENV)/pytest tests/postgres/check_drivers.py $(ARGS)

test-superset: build .venv/installed .tools/superset/installed
	.tools/superset/bin/pip install --quiet --disable-pip-version-check --editable clients/superset
	$(VENV)/pytest tests/postgres/check_superset.py $(ARGS)

# Run it once for each release. Later releases must open the result.
fixtures: build .venv/installed
	$(VENV)/python -m tests.format_fixture

demo: build .venv/installed
	$(VENV)/python -m bench dashboards demo $(ARGS)

bench: build .venv/installed $(if $(filter ducklake,$(COMPARE)),.tools/duckdb-2.0.0/ducklake-installed)
	$(VENV)/python -m bench freight run $(COMPARE:%=--compare %) $(ARGS)

history: build .venv/installed
	$(VENV)/python -m tests.history $(ARGS)

replay: build .venv/installed
	$(VENV)/python -m tests.replay $(ARGS)

differential: build .venv/installed
	$(VENV)/python -m tests.differential $(ARGS)

differential-connect: build .venv/installed
	$(VENV)/python -m tests.clients.jobs $(ARGS)

differential-postgres: build .venv/installed
	$(VENV)/python -m tests.postgres.differential $(ARGS)

differential-reuse: build .venv/installed
	$(VENV)/python -m tests.reuse $(ARGS)

simulate:
	cargo run --release --locked -p pagelayer-simulation -- sweep $(ARGS)

FUZZ_SECONDS ?= 600
fuzz: build .venv/installed
	RUSTC_WORKSPACE_WRAPPER=$(CURDIR)/crates/fuzz/instrument-rustc \
		cargo build --release --locked --bin pagelayer-fuzz --features pagelayer-fuzz/libfuzzer
	mkdir -p target/fuzz/corpus
	target/release/pagelayer-fuzz target/fuzz/corpus -artifact_prefix=target/fuzz/ -max_total_time=$(FUZZ_SECONDS)
	PAGELAYER_FUZZ_CASES=20000 $(VENV)/pytest --timeout=0 tests/test_fuzz.py

fuzz-requests: build .venv/installed
	$(VENV)/python -m tests.fuzz $(ARGS)

lint: check-prerequisites .venv/installed
	cargo fmt --check
	nice -n 19 cargo clippy --workspace --all-targets --locked -- -D warnings
	$(VENV)/ruff check .
	$(VENV)/ruff format --check .
	$(VENV)/mypy $(PYTHON_SOURCES)

tools: install-test-packages .venv/installed $(OLD_DUCKDB_VERSIONS:%=.tools/duckdb-%/installed) \
	$(HTTPFS_VERSIONS:%=.tools/duckdb-%-httpfs/installed) $(CLIENTS:%=.tools/client-%/installed)

install-test-packages:
	@scripts/install-test-packages

libduckdb: check-prerequisites
	@scripts/fetch-libduckdb

check-prerequisites:
	@PYTHON=$(PYTHON) scripts/check-prerequisites

.venv/installed: requirements-dev.txt | check-prerequisites
	$(PYTHON) -m venv .venv
	$(VENV)/pip install --quiet --disable-pip-version-check -r requirements-dev.txt
	for directory in .venv/lib/python*/site-packages; do echo ../../../../clients/python/src > $$directory/pagelayer.pth; done
	touch $@

.tools/duckdb-%/installed: | .venv/installed
	$(VENV)/pip install --quiet --disable-pip-version-check --upgrade --target $(@D) duckdb==$*
	touch $@

.tools/client-%/installed: | .venv/installed
	$(VENV)/pip install --quiet --disable-pip-version-check --upgrade --target $(@D) \
		--constraint requirements-dev.txt $(CLIENT_$*)
	touch $@

.tools/node-postgres/installed:
	npm install --silent --no-audit --no-fund --ignore-scripts --prefix $(@D) pg@8.23.1
	touch $@

.tools/superset/installed:
	$(PYTHON) -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check apache-superset==6.1.0 flask-caching==2.3.1 psycopg2-binary==2.9.13 rich cachetools
	touch $@

.tools/chdb/installed: | .venv/installed
	$(VENV)/pip install --quiet --disable-pip-version-check --upgrade --target $(@D) --no-deps chdb-core==26.12.0
	touch $@

# Third-party repackagings of DuckDB's signed extensions, used only by tests and the benchmark.
.tools/duckdb-%-httpfs/installed: | .venv/installed
	$(VENV)/pip install --quiet --disable-pip-version-check --upgrade --target $(@D) --no-deps \
		duckdb==$* duckdb-extension-httpfs==$*
	touch $@

.tools/duckdb-2.0.0/ducklake-installed: | .venv/installed
	$(VENV)/pip install --quiet --disable-pip-version-check --upgrade --target $(@D) --no-deps \
		duckdb==2.0.0 duckdb-extension-ducklake==2.0.0 duckdb-extension-postgres-scanner==2.0.0
	touch $@
