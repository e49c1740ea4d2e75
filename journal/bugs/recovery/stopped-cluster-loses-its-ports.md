# A stopped test cluster cannot start again

**Found by** CI, where `test_cluster_resumes_after_down` failed once with "address already in use".

**Cause.** `cluster up` stored ports that the kernel had assigned. Its reservations ended with the command, so after `cluster down` any
outgoing connection or listener on port 0 could be assigned one of them.

**Fix.** A background cluster takes random free ports outside the ephemeral range. A program that asks for such a port by number can still take it.
Three tests had the same kind of race: `test_bundles_run_on_separate_addresses` used unreserved ephemeral ports,
`test_unreachable_peer_is_offline_until_it_returns` listened again on one, and two tests of the matrix could probe the same fixed range at once.

**Test.** `tests/launcher/test_cluster.py::test_cluster_resumes_after_down` asserts that no stored port is ephemeral, and fails every time without the fix.
