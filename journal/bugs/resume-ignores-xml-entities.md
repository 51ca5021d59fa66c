# `--resume` ignored external XML entities

Found in a review of the probes. A stage was reused after a change of a file that its function's XML parser had opened as an entity.

- **Cause:** The JDK opens that file itself, and its classes have no probes.
- **Fix:** The probe of a parser's call wraps the input. An external DTD or entity, or an inclusion of XInclude, XML Schema or XSLT in it reruns the stage.
- **Options:** Counting each parser call would rerun every stage that reads plain XML. A job can replace an `EntityResolver`.
- **Cost:** A keyword search in the parsed text.
- **Test:** `ExternalReadsTest.xmlDocumentPreventsReuseOnlyWithAnExternalEntity`.
