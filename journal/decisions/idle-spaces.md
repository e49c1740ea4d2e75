# The spaces run while the lanes wait

Status: built. With its spaces on, a hard town keeps 10.5 of its 11.5 ticks a second, instead of 4.2 of 10.4.

Real processes, five on five cores, under the reference WAN, with the spaces forced on after 100 ticks. One run each.
