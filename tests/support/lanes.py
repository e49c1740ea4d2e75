"""A decoder of lane values that shares no code with the search."""


def list_lane_channels(item):
    """Return the channel of each lane of the `LaneValues` item, or None where it is withheld."""
    codes = item.codes
    if len(item.channels) <= 16:
        codes = [code for byte in codes for code in (byte % 16, byte // 16)]
    return [item.channels[code] for code in codes]
