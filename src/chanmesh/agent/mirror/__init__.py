"""An encrypted copy of each store on a second disk, which a write must reach before it is acknowledged.

The store is always written first. So a mirror holds nothing that its store never had, and one with a later
commit proves that the store went back. Votes and epochs never wait for the second disk.
"""
