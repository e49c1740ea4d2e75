"""Replaces random fields of the messages of one member, as a bug in that member would."""

from collections import defaultdict

from msgspec import DecodeError, msgpack

from chanmesh.errors import ChanmeshError

EXTREMES = {
    int: [0, 1, 2, 3, 4, -1, 2**31 - 1, 2**31, 2**63 - 1, 2**64 - 1],
    bool: [False, True],
    str: ["", "/", "stranger", "a/b/c", "n" * 200],
    bytes: [b"", b"\xff", bytes(8), bytes(16), b"\xff" * 16, bytes(88)],
    list: [[]],
    dict: [{}],
}


def iterate_fields(container, path):
    """Yield (container, key, path) for every nested field."""
    for key, value in container.items() if isinstance(container, dict) else enumerate(container):
        field_path = (*path, key if isinstance(key, int) else None)
        yield container, key, field_path
        if isinstance(value, list | dict):
            yield from iterate_fields(value, field_path)


class Mutator:
    def __init__(self, random):
        self.mutation_count = 0
        self._random = random
        self._observed = defaultdict(list)
        """Encoded values of earlier messages, by path and by type."""

    def mutate_payload(self, payload, message_type):
        """Return `payload` with up to three fields replaced. The result decodes as `message_type`."""
        message = msgpack.decode(payload)
        for container, key, path in iterate_fields(message, (message_type, message[0])):
            for pool in (path, type(container[key])):
                self._observed[pool].append(msgpack.encode(container[key]))
        for _ in range(self._random.choice([0, 0, 1, 1, 3])):
            message = msgpack.decode(payload)
            self._mutate_field(
                *self._random.choice(list(iterate_fields(message, (message_type, message[0]))))
            )
            try:
                msgpack.decode(mutated := msgpack.encode(message), type=message_type)
            except (DecodeError, ChanmeshError):
                continue
            self.mutation_count += mutated != payload
            payload = mutated
        return payload

    def _mutate_field(self, container, key, path):
        choice, value = self._random.choice, container[key]
        observed = (self._observed[pool] for pool in (path, type(value)))
        candidates = [None, choice(EXTREMES.get(type(value), [b"", [], {}]))]
        candidates += [msgpack.decode(choice(values)) for values in observed if values]
        if isinstance(value, list):
            candidates += [value[:-1], value + value[:1], value[::-1]]
        elif isinstance(value, dict):
            name = choice([choice(EXTREMES[str]), msgpack.decode(choice(self._observed[str] or [b"\xa0"]))])
            candidates += [value | {name: entry} for entry in value.values()][:3]
        elif type(value) is int:
            candidates += [value - 1, min(value + 1, 2**63)]
        container[key] = choice(candidates)
