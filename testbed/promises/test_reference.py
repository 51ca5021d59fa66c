"""The reference accepts valid outputs, and rejects them after one alteration."""

import unittest

from promises import counting_reference, program_reference, programs, reference


class ReferenceTest(unittest.TestCase):
    def test_rejects_mixed_attempts(self) -> None:
        lines = [f"{row_id}\t7\t0" for row_id in range(reference.ROW_COUNT)]
        outputs = {"early": lines, "final": lines}
        self.assertEqual([], reference.find_wrong_outputs("nondeterministic", outputs))
        lines[0] = "0\t8\t0"
        self.assertEqual(
            1, len(reference.find_wrong_outputs("nondeterministic", outputs))
        )

    def test_rejects_repeated_reject_and_row_in_file_of_other_key(self) -> None:
        lines = counting_reference.compute_expected_lines("uneven_join")
        lines["rejects"] = [
            line.replace("\t", "\tinput\t") for line in lines["rejects"]
        ]

        def count_errors() -> int:
            contents = {name: "\n".join(rows).encode() for name, rows in lines.items()}
            return len(counting_reference.find_wrong_files("uneven_join", contents))

        self.assertEqual(0, count_errors())
        lines["rejects"].append(lines["rejects"][0])
        self.assertEqual(1, count_errors())
        lines["files/key 0.txt"].append(lines["files/key 1.txt"].pop())
        self.assertEqual(3, count_errors())

    def test_rejects_program_output_with_other_rows(self) -> None:
        kind = programs.format_kind(programs.JAR_KIND, 24000, 1)
        lines = {
            f"{name}/part-00000.txt": [program_reference.HEADER]
            + [f"{gene},{score}" for gene, score in rows]
            for name, rows in program_reference.compute_outputs(kind).items()
        }

        def count_errors() -> int:
            contents = {name: "\n".join(rows).encode() for name, rows in lines.items()}
            return len(program_reference.find_wrong_program_files(kind, contents))

        self.assertEqual(0, count_errors())
        cohort = lines["cohort/part-00000.txt"]
        cohort.append(cohort[-1])
        self.assertEqual(1, count_errors())
        del cohort[-2:]
        self.assertEqual(1, count_errors())
        lines["samples/truncated.txt"] = [program_reference.HEADER, "1,1"]
        self.assertEqual(2, count_errors())

    def test_rejects_unstable_sort(self) -> None:
        rows = reference.generate_rows()
        outputs: reference.Outputs = {
            name: [] for name in ("sums", "firsts", "top", "indexed", "sampled")
        }
        for source_rows, is_correct in ((rows, True), (rows[::-1], False)):
            outputs["sorted"] = reference.format_lines(
                sorted(source_rows, key=lambda row: row.key % 7)
            )
            self.assertEqual(is_correct, reference.compare_ordered(outputs)["sorted"])

    def test_rejects_lost_or_repeated_row_of_divided_task(self) -> None:
        rows = reference.generate_rows()
        for output_rows, error_count in (
            (rows, 0),
            (rows[1:], 1),
            ([rows[1], *rows[1:]], 1),
        ):
            lines = [
                f"{index}\t{row.format_line()}" for index, row in enumerate(output_rows)
            ]
            errors = reference.find_wrong_outputs(
                "slow_join_indexed", {"indexed": lines}
            )
            self.assertEqual(error_count, len(errors))

    def test_accepts_varying_output_only_with_each_required_row_once(self) -> None:
        rows = sorted(reference.generate_rows())
        lines = [f"{row.id}\t{row.key}" for row in rows]
        for name, output_lines, is_valid_order, is_valid_filter in (
            ("reordered", lines[::-1], True, True),
            ("without odd ids", lines[::2], False, True),
            ("without an even id", lines[1:], False, False),
            ("with a repeated odd id", [*lines, lines[1]], False, False),
            ("with an unmatched row", [lines[0], "1\t-1", *lines[2:]], False, False),
        ):
            outputs = {"early": output_lines, "final": output_lines}
            for kind, is_valid in (
                ("varying_jvm_order_pipe", is_valid_order),
                ("varying_attempt_filter_partitioned_join", is_valid_filter),
            ):
                with self.subTest(name, kind=kind):
                    errors = reference.find_wrong_outputs(kind, outputs)
                    self.assertEqual(is_valid, not errors)

    def test_rejects_outputs_of_two_executions_of_a_filter(self) -> None:
        lines = [f"{row.id}\t{row.key}" for row in sorted(reference.generate_rows())]
        self.assertEqual(
            ["output=final differs from the reference"],
            reference.find_wrong_outputs(
                "varying_jvm_filter_key", {"early": lines, "final": lines[::2]}
            ),
        )
