"""Checks what radios did against the epochs (P13). It shares no logic with `chanmesh.clearance`."""
