# A truncated gzip body was saved as a shorter document

Found by a model.

**Symptom.** A TOML document with `Content-Encoding: gzip` got 200 if the cut left valid TOML, and lost its later rules (C10).

**Cause.** aiohttp does not check the end of a gzip stream.

**Fix.** Both APIs decompress with zlib, and refuse a stream that lacks its end. A first version also refused several gzip members and raw deflate, as a model showed.

**Test.** `tests/product/test_malformed_bodies.py::test_agent_refuses_a_truncated_gzip_body`
