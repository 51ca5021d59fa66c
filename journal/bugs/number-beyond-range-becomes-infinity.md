# 1e50 in a float column becomes Infinity

- Found by: an independent tester (a model) of earlier leads.
- Symptom: The value changed silently, as did 1e999 in a double column.
- Cause: Java's parsers round to infinity.
- Fix: A finite number beyond the range is refused. Underflow to 0 is ordinary rounding, and stays.
- Cost: None.
- Test: `MisreadTablesTest.refusesNumberBeyondRangeOfColumn`
