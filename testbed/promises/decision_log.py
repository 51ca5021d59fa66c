"""Decodes entries of the decision log, by the field numbers in coordinator.proto."""

from collections import defaultdict

from promises.history import Decision, Json

RECORD_KINDS = {
    3: "submitted",
    5: "stage_completed",
    6: "saved",
    7: "repaired",
    8: "released",
    11: "commit",
    12: "ended",
}


class Message:
    """The fields of one Protocol Buffers message."""

    def __init__(self, content: bytes) -> None:
        self.integers: dict[int, int] = defaultdict(int)
        self.strings: dict[int, list[bytes]] = defaultdict(list)
        offset = 0
        while offset < len(content):
            tag, offset = read_varint(content, offset)
            number, wire_type = tag >> 3, tag & 7
            if wire_type == 0:
                self.integers[number], offset = read_varint(content, offset)
            elif wire_type == 2:
                length, offset = read_varint(content, offset)
                self.strings[number].append(content[offset : offset + length])
                offset += length
            else:
                end = offset + {1: 8, 5: 4}[wire_type]
                self.integers[number] = int.from_bytes(content[offset:end], "little")
                offset = end
        if offset != len(content):
            raise ValueError(
                f"a field ends at offset={offset}, after length={len(content)}"
            )

    def get_bytes(self, number: int) -> bytes:
        return b"".join(self.strings[number])

    def get_message(self, number: int) -> "Message":
        return Message(self.get_bytes(number))

    def get_varints(self, number: int) -> list[int]:
        """Return a packed field of non-negative integers."""
        packed, offset, values = self.get_bytes(number), 0, []
        while offset < len(packed):
            value, offset = read_varint(packed, offset)
            values.append(value)
        return values

    def get_ids(self, number: int) -> list[str]:
        """Return a packed fixed64 field as hexadecimal strings."""
        packed = self.get_bytes(number)
        return [
            packed[offset : offset + 8][::-1].hex()
            for offset in range(0, len(packed), 8)
        ]


def read_varint(content: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        byte = content[offset]
        value |= (byte & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
        if byte < 0x80:
            return value, offset


def decode_record(kind: str, body: Message) -> Json:
    match kind:
        case "submitted":
            return {"key": body.get_bytes(4).decode()}
        case "stage_completed":
            return {
                "stage": body.integers[1],
                "digests": body.get_ids(2),
                "task_indexes": body.get_varints(10),
            }
        case "saved":
            return {"stage": body.integers[1], "object_ids": body.get_ids(2)}
        case "repaired" | "released":
            return {"stage": body.integers[1]}
        case "commit":
            outputs = map(Message, body.strings[1])
            return {
                "object_ids": [id_ for output in outputs for id_ in output.get_ids(3)]
            }
        case _:
            return {"state": body.get_bytes(3).decode()}


def decode_decision(number: int, content: bytes) -> Decision:
    try:
        entry = Message(content).get_message(3)
        changes = entry.get_message(2)
        records = []
        for state_record in changes.strings[2]:
            record = Message(state_record).get_message(2)
            for field_number in RECORD_KINDS.keys() & record.strings.keys():
                kind = RECORD_KINDS[field_number]
                fields = decode_record(kind, record.get_message(field_number))
                records.append(
                    {"kind": kind, "job_id": f"{record.integers[1]:016x}", **fields}
                )
        return Decision(number, entry.integers[1], changes.integers[5], records)
    except (KeyError, IndexError, ValueError) as error:
        return Decision(number, 0, 0, [], repr(error))
