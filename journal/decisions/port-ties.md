# What ties cost a port

Status: built. This continues [ties](ties.md) and [bit-sliced-lanes](bit-sliced-lanes.md).
