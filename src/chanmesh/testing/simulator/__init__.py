"""A deterministic discrete-event simulator that drives the production `Agent` and `Leader`.

Only the clock, the network, the disks and the registry are simulated. Every message is encoded and decoded
as on the wire, and all randomness comes from one seed.
"""
