#!/usr/bin/env bash
# Installs the programs that the tests start, unless they are on PATH: etcd, Spin, a C compiler for Spin's
# verifier, and Chromium with its driver.
set -euo pipefail

packages=()
command -v etcd >/dev/null || packages+=(etcd-server)
command -v spin >/dev/null || packages+=(spin)
command -v cc >/dev/null || packages+=(gcc)
command -v chromium >/dev/null || packages+=(chromium)
command -v chromedriver >/dev/null || packages+=(chromium-driver)
[ ${#packages[@]} -gt 0 ] || exit 0

if ! command -v apt-get >/dev/null; then
    echo "The tests need programs that are not on PATH. Install the equivalents of these Debian packages:" \
        "${packages[*]}" >&2
    exit 1
fi
as_root=()
[ "$(id -u)" -eq 0 ] || as_root=(sudo)
echo "Installing ${packages[*]}"
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${packages[@]}"
