"""A decoder of lane values that shares no code with the search."""


def list_lane_channels(item):
    """Return the channel of each lane of the `LaneValues` item, or None where it is withheld."""
    if not item.codes:
        return [item.channels[item.common_code]]
    bit_count = len(f"{len(item.channels) - 1:b}")
    bits = "".join(f"{byte:08b}" for byte in item.codes)
    lane_count = len(bits) // bit_count
    return [item.channels[int(bits[lane::lane_count][::-1], 2)] for lane in range(lane_count)]
