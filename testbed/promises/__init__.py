"""A black-box history checker for the promises in docs/reference/guarantees.md.

A run records a history (`clients`, `faults`, `nodes`). The checks (`checks`) are pure
functions of that history, and share no code with the product.
"""
