# No radio of a long route was cleared after a swap

Found by the `limits` tester (a model).

**Symptom.** 250 cells stayed `waiting`.

**Cause.** A wave ended after 8 s, which is about 70 hops.

**Fix.** A wave is repeated until it is answered. One that took over 30 s counts only after another of about that duration, since it may have waited for an offline member. Visit numbers survive a restart; recognising a repeat by its cells instead deadlocked 7 of 400 seeds.

**Test.** `tests/clearance/test_cycles.py::test_route_whose_wave_takes_long_is_retuned`.
