"""Bounded regions: connected sets of cells around a conflict, which the lanes and the spaces search.

A cell is in at most one region, and every cell outside it is frozen at its candidate value. The agent that
started a region is its *root*. Waves collect the totals of the region at the root and spread its next plan.

A region grows only by the frozen cells that its lanes keep violating, and by retuned cells, up to its size
limit. Of two regions that need one cell, the larger gets it. A region ends by handing a lane to the
candidate, and only if that lane has fewer conflicts. So a solved region stays solved.

Regions only add implied nogoods and suggest values. Nothing of them is stored, and any of it may be lost.
"""
