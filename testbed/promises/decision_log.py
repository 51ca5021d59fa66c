"""Decodes entries of the decision log, by the field numbers in coordinator.proto."""

from collections import defaultdict

from promises.history import Decision, Json

FILE_LIST_SUFFIX = ".file-list"
# Of a part whose bytes are in the commit record, such as that of the rejects.
CONTENT_OBJECT_ID = f"{1:016x}"
RECORD_KINDS = {
    3: "submitted",
    5: "stage_completed",
    6: "saved",
    7: "repaired",
    8: "released",
    11: "commit",
    12: "ended",
    800: "branch_failed",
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


def decode_commit(body: Message) -> Json:
    """An output of named files has the ids of its file lists instead of those of its files."""
    fields: Json = {"object_ids": [], "file_list_ids": {}}
    for output in map(Message, body.strings[1]):
        if output.get_bytes(2).decode() == FILE_LIST_SUFFIX:
            fields["file_list_ids"][output.get_bytes(1).decode()] = output.get_ids(3)
        elif output.strings[280]:
            # Commits of 0.3.0 have no id for inline content.
            fields["object_ids"] += output.get_ids(3) or [CONTENT_OBJECT_ID]
        else:
            fields["object_ids"] += output.get_ids(3)
    return fields


def decode_record(kind: str, body: Message) -> Json:
    match kind:
        case "submitted":
            return {
                "key": body.get_bytes(4).decode(),
                "cache_generation": body.get_message(800).integers[3],
                # The lookups that have an entry and no reason for a miss.
                "found_branch_indexes": [
                    index
                    for index, lookup in enumerate(
                        map(Message, body.get_message(800).strings[2])
                    )
                    if lookup.strings[1] and not lookup.strings[2]
                ],
            }
        case "branch_failed":
            return {"name": body.get_message(2).get_bytes(800).decode()}
        case "stage_completed":
            # The stage of a branch has its fields in packed_record.
            body = body.get_message(12) if body.strings[12] else body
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
            return decode_commit(body)
        case _:
            return {"state": body.get_bytes(3).decode()}


def decode_reused_stages(submission: Message) -> list[Json]:
    """Return records for the digests and the stored objects that a job takes over."""
    records: list[Json] = []
    for reuse in map(Message, submission.get_message(230).strings[2]):
        result = reuse.get_message(1)
        if not result.strings[2]:
            continue
        completion = decode_record("stage_completed", result.get_message(2))
        files = result.get_message(3)
        prefix = files.get_bytes(2).decode().removeprefix("s3://")
        object_ids = files.get_ids(3)
        task_indexes = completion["task_indexes"] or range(len(object_ids))
        paths = [
            f"{prefix}{index}-{object_id}"
            for index, object_id in zip(task_indexes, object_ids, strict=False)
            if int(object_id, 16)
        ]
        records += [
            {"kind": "stage_completed", **completion},
            {"kind": "reused", "stage": completion["stage"], "paths": paths},
        ]
    return records


def decode_retained_stages(record: Message) -> list[Json]:
    """A job's end supersedes its completions, so the latest may be logged only in its retained data."""
    stages = map(Message, record.get_message(233).strings[2])
    return [
        {"kind": "stage_completed", **decode_record("stage_completed", Message(body))}
        for stage in stages
        for body in stage.get_message(4).strings[2]
    ]


def decode_decision(number: int, content: bytes) -> Decision:
    try:
        entry = Message(content).get_message(3)
        changes = entry.get_message(2)
        records = []
        for state_record in changes.strings[2]:
            record = Message(state_record).get_message(2)
            records += [
                {
                    "job_id": "",
                    "kind": "cache_deleted",
                    "name": deletion.get_bytes(1).decode(),
                    "generation": deletion.integers[2],
                }
                for deletion in map(Message, Message(state_record).strings[800])
            ]
            for field_number in RECORD_KINDS.keys() & record.strings.keys():
                kind = RECORD_KINDS[field_number]
                body = record.get_message(field_number)
                records += [
                    {"job_id": f"{record.integers[1]:016x}", **fields}
                    for fields in [
                        {"kind": kind, **decode_record(kind, body)},
                        *(decode_reused_stages(body) if kind == "submitted" else []),
                        *decode_retained_stages(record),
                    ]
                ]
        return Decision(number, entry.integers[1], changes.integers[5], records)
    except (KeyError, IndexError, ValueError) as error:
        return Decision(number, 0, 0, [], repr(error))
