# `--resume` missed edits of generic signatures, modifiers and annotated subtypes

Found by an independent tester (a model) of resume, with Gson and Jackson. A resumed job completed with the old bytes after a change of:
the argument of a `TypeToken`, or a class that only it names; a generic superclass; a setter's signature; a getter's visibility;
a class in `@JsonSubTypes.Type(name = "DEL", ...)`; or `Object::toString` to `Object::getClass`.

- **Cause:** `CodeDigester` listed the attributes that it hashed, and lacked several. It searched the text of annotations for class
  names, where the L of `"DEL"` began a match. A class with only fields was no possible plugin. All methods of `Object` were dropped from a lambda's calls.
- **Fix:** `ClassDeclaration` hashes the whole class file without its code and nesting, so an attribute counts unless it is excluded.
  Every own class in that file's constant pool is followed. This replaces the code for annotations, signatures, flags and constants.
- **Cost:** Reordering the methods of a class that a library can reach reruns the stage. Jackson's output can depend on that order.
- **Tests:** `StageEditTest.editOfADeclarationThatALibraryCanReadChangesTheIdentity` and `referenceToAnotherMethodOfObjectChangesTheIdentity`.
