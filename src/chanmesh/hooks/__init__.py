"""The decisions of `watch --exec`, without I/O. The command and the simulator's stations both drive them.

Every channel in an event is copied from the agent's last reply. Nothing here decides where a radio goes.
The agent uses `run_selection` and `unstored_stops` to fit its runs to the hooks.
"""
