# The main job on many machines

Each question below was written before its machines were started. [The manual](../docs/reference/scale.md#method-on-many-machines) has the method.

## 1. What remains on 100 workers, once the two ends and the blocks are changed?

The [emulated fleet](weighted-nightly.md) moves a tenth of the bytes through no tunnel, so it shows a quarter of the CPU cost of copies. It cannot hold the 144 GB
pipeline or an output of 31 GB at all. Three things need machines, and 100 workers are the smallest fleet for which 0.4.0 has figures:

- Do the gains at the job's two ends hold when the shards share their cap over a network?
- Which causes remain under `crash`, and what does a copied GB cost with column blocks? The protection model needs that price.
- How long does the commit of 31 GB take, and where does the data-bound pipeline lose its time under `peak`?
