"""Concurrent search spaces: many backtracking searches over a hard region, in the same frames.

One search keeps about one nogood in flight, and leaves the CPU idle. Here each *member* cell has a value in
each of many *spaces*, and a set of spaces is one integer, so one operation serves them all. The spaces
share one order and all nogoods. They split the search tree by choosing different values, and a space that
closes its subtree moves on to one that is still open.

They only add implied nogoods and suggest solutions, so completeness does not depend on them, and any of their
state may be lost.
"""
