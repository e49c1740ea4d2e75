"""Test clusters of real processes, on one machine or many, and the client that drives them.

`layout` decides which process runs where. `provisioning` turns a layout into one bundle per machine and an
access file. `machine` runs a bundle's processes. `driver` needs only the access file, and reaches the cluster
through its public HTTP APIs. `local` joins them for one machine.
"""
