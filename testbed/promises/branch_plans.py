"""Derives the stages of a job's branches from its submitted graph; see plan.proto."""

from promises.history import Json


def expand_branches(graph: Json) -> list[Json]:
    """Return the stages that follow graph["stages"], each with its `branch_index` and `branch_name`.

    `gathering_stages` has the stages of graph["stages"] that read one, which do not list it as an input.
    """
    stages: list[Json] = []
    scatter_indexes = [
        index
        for index, scatter in enumerate(graph.get("scatters", []))
        for _ in range(scatter.get("branch_count", 0))
    ]
    for branch_index, scatter_index in enumerate(scatter_indexes):
        branch = graph["branches"][branch_index]
        shape = graph["branch_shapes"][branch.get("shape_index", 0)]
        shared_indexes = graph["scatters"][scatter_index].get(
            "shared_stage_indexes", []
        )
        first_index = len(graph["stages"]) + len(stages)
        for shape_index, shape_stage in enumerate(shape["stages"]):
            inputs = []
            for source in shape_stage.get("inputs", []):
                index = source.get("stage_index", 0)
                index = (
                    first_index + index if index >= 0 else shared_indexes[-1 - index]
                )
                inputs.append(source | {"stage_index": index})
            stages.append(
                graph["stages"][shape_stage.get("template_index", 0)]
                | {
                    "is_template": False,
                    "inputs": inputs,
                    "branch_index": branch_index,
                    "branch_name": branch["name"],
                    "gathering_stages": [
                        index
                        for index, stage in enumerate(graph["stages"])
                        if "gather" in stage
                        and stage["gather"].get("scatter_index", 0) == scatter_index
                        and shape["gathered_stage_indexes"][
                            stage["gather"].get("dataset_index", 0)
                        ]
                        == shape_index
                    ],
                }
            )
    return stages
