# A long string constant makes `submit` take quadratic time

Found by an independent tester (a model) of resume. With two constants of 35,000 residues that end in `;`, `submit` took 40 s on a
loaded machine, and 1.4 s with 0.3.0. A regression of d208eabf.

- **Cause:** `ClassDeclaration.listPossibleClassNames` scans constant values too, and each `L` yields a name for the class loader.
- **Fix:** The names come from a copy of the class file without constant values.
- **Test:** `ClassDeclarationTest.listsNoClassNameFromAStringConstant`.
