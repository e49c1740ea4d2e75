# No replica could load a large registry

Found by a model.

**Symptom.** At 100 Mbit/s to etcd, each replica won the lease and stepped down with `kv/range: no reply within 4.5 s`.

**Cause.** A page had up to 171 MB, the timeout covered the whole reply, and only a refusal made the page smaller.

**Fix.** The timeout restarts with each part of the reply. A page has 64 keys and not 256, and shrinks after any failure. A write's deadline grows with its size. Cost: four times as many range requests when a term starts.

**Test.** `tests/coordinator/test_large_messages.py::test_registry_loads_over_a_link_on_which_a_page_exceeds_the_timeout` and `test_registry_page_shrinks_after_a_timeout`
