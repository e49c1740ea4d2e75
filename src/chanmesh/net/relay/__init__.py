"""Byte streams between two hosts that cannot connect to each other.

Each host connects out to a relay, and asks it for a *circuit* to the other. Once both have asked, the hosts
run their own mutual TLS handshake over the circuit, so the relay forwards only ciphertext.
"""
