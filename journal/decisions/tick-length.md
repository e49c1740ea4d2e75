# The length of a tick

Status: built. A town's tick fell from 0.10 to 0.088 s, on five real processes and cores under the reference WAN. One run each.
