"""The side of the control plane that runs in an agent process: enrolment, and the connection to a replica."""
