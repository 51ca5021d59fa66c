"""The code that both the client and a worker run to transfer a batch function.

The client sends this package as `spotline_program`, so it imports nothing else of `spotline`.
"""
