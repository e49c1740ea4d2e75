# A lone surrogate in a request ended the leader's term, or got a 500

Found by the `clients` tester (a model), in `PATCH /v1/settings` and in `POST /release`.

**Symptom.** The key `"\udce9"` made the leader step down, and the reply asked the client to repeat the request. A watcher's id of that kind got a 500.

**Cause.** Python's JSON decoder accepts the escape, and no encoder accepts the result. Each handler had to notice that by itself.

**Fix.** `decode_json`, which reads every body and file, refuses it. The check of `POST /tables` is deleted.

**Test.** `tests/coordinator/test_surrogates.py`.
