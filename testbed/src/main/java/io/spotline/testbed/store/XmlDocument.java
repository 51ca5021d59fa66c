package io.spotline.testbed.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import javax.xml.stream.XMLStreamWriter;

/** Writes and reads the flat XML documents of the S3 API. */
final class XmlDocument {
    private interface WriteStep {
        void writeTo(XMLStreamWriter writer) throws XMLStreamException;
    }

    private final StringWriter text = new StringWriter();
    private final XMLStreamWriter writer;

    XmlDocument(String rootName) {
        try {
            writer = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
            writer.writeStartDocument("UTF-8", "1.0");
            writer.writeStartElement(rootName);
        } catch (XMLStreamException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns the text of every element that is called {@code name}, in document order. */
    static List<String> readFields(byte[] content, String name) throws S3Error {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        List<String> values = new ArrayList<>();
        try {
            XMLStreamReader reader =
                    factory.createXMLStreamReader(new ByteArrayInputStream(content));
            while (reader.hasNext()) {
                if (reader.next() == XMLStreamReader.START_ELEMENT
                        && reader.getLocalName().equals(name)) {
                    values.add(reader.getElementText());
                }
            }
        } catch (XMLStreamException e) {
            throw new S3Error(400, "MalformedXML", String.valueOf(e.getMessage()));
        }
        return values;
    }

    XmlDocument startElement(String name) {
        return applyStep(output -> output.writeStartElement(name));
    }

    XmlDocument endElement() {
        return applyStep(XMLStreamWriter::writeEndElement);
    }

    XmlDocument addField(String name, Object value) {
        return startElement(name)
                .applyStep(output -> output.writeCharacters(value.toString()))
                .endElement();
    }

    byte[] encodeDocument() {
        applyStep(XMLStreamWriter::writeEndDocument).applyStep(XMLStreamWriter::flush);
        return text.toString().getBytes(UTF_8);
    }

    private XmlDocument applyStep(WriteStep step) {
        try {
            step.writeTo(writer);
        } catch (XMLStreamException e) {
            throw new IllegalStateException(e);
        }
        return this;
    }
}
