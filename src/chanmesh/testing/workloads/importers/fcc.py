"""FCC television repacking, in the compact form of SATFC: a `.srpk` problem or a whole `Domain.csv`."""

from collections import defaultdict
from pathlib import Path

from chanmesh.errors import InputError
from chanmesh.model.parsing import prefix_errors
from chanmesh.model.rules import Forbidden
from chanmesh.testing.workloads.importers.instance import (
    Instance,
    check_row,
    find_file,
    parse_channels,
    read_rows,
)

ChannelPair = tuple[int, int]


def read_fcc(path: Path, interference_path: Path | None) -> Instance:
    instance = Instance()
    for location, fields in read_rows(path, ","):
        kind = fields[0].upper()
        if kind not in ("INTERFERENCE", "CUTOFF"):
            with prefix_errors(location):
                layout = (
                    "DOMAIN,station,channel..." if kind == "DOMAIN" else "station,previous_channel,channel..."
                )
                check_row(len(fields) > 2, fields, layout)
                instance.add_variable(
                    fields[1] if kind == "DOMAIN" else fields[0], parse_channels(fields[2:])
                )
    domains = {station: set(channels) for station, channels in instance.domains.items()}
    interference = _read_interference(
        interference_path or find_file(path.parent, "interference_paired.csv*"), domains
    )
    for (first, second), channel_pairs in interference.items():
        for distance in (1, 2):
            too_close = {
                (channel, other)
                for channel in domains[first]
                for other in range(channel - distance + 1, channel + distance)
                if other in domains[second]
            }
            if channel_pairs == too_close:
                instance.add_separation(first, second, distance)
                break
        else:
            instance.add_relation(Forbidden((first, second), tuple(sorted(channel_pairs))))
    return instance


def _read_interference(path: Path, domains: dict[str, set[int]]) -> dict[tuple[str, str], set[ChannelPair]]:
    """Return the forbidden channel pairs inside `domains`, for each pair of stations in name order."""
    interference: dict[tuple[str, str], set[ChannelPair]] = defaultdict(set)
    for location, fields in read_rows(path, ","):
        with prefix_errors(location):
            check_row(len(fields) >= 4, fields, "type,channel,channel,subject,peer...")
            channel, repeated_channel = parse_channels(fields[1:3])
            if channel != repeated_channel:
                raise InputError(
                    f"the channels are {channel} and {repeated_channel}; expected the subject's channel twice"
                )
            channel_pairs = [(channel, channel)]
            if fields[0].upper() == "ADJ+1":
                channel_pairs += [(channel, channel + 1), (channel + 1, channel + 1)]
            elif fields[0].upper() != "CO":
                raise InputError(f"type is {fields[0]!r}; expected 'CO' or 'ADJ+1'")
            subject = fields[3]
            if subject in fields[4:]:
                raise InputError(f"station {subject!r} is its own peer")
        if subject not in domains:
            continue
        peers = [peer for peer in fields[4:] if peer in domains]
        for pair in channel_pairs:
            if pair[0] in domains[subject]:
                reversed_pair = pair[::-1]
                for peer in peers:
                    if pair[1] not in domains[peer]:
                        continue
                    if subject < peer:
                        interference[subject, peer].add(pair)
                    else:
                        interference[peer, subject].add(reversed_pair)
    return interference
