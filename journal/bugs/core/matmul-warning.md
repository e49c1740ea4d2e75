# NumPy warned of an invalid value in the lanes

**Found** in a simulator sweep (loss seed 9100007766 at 45fa796): "invalid value encountered in matmul".

**Cause.** Every array of the lanes is initialized. With NumPy 2.4.6 on AVX-512, a float32 matrix of five columns times a vector reads uninitialized stack memory
inside the library. With signalling NaNs on the stack, 18 of 429 shapes warned, all with five columns, and every result was right. Without them none warned.

**Fix.** The lanes' products ignore that flag.

**Test.** `tests/search/test_lane_products.py`, which can fail only with AVX-512.
