"""Starts, stops and partitions the processes."""
