package io.spotline.format.source;

import io.spotline.protocol.message.InputSplit;
import java.io.IOException;
import java.util.List;

/**
 * A cache of short facts about the version of an input object, which all workers of a job share. It
 * can omit any annotation. An annotation is a valid file name, and a group is any text.
 */
public interface InputAnnotations {
    /** Stores nothing. */
    InputAnnotations NONE =
            new InputAnnotations() {
                @Override
                public List<String> listAnnotations(InputSplit object, String group) {
                    return List.of();
                }

                @Override
                public void addAnnotation(InputSplit object, String group, String annotation) {}
            };

    List<String> listAnnotations(InputSplit object, String group) throws IOException;

    void addAnnotation(InputSplit object, String group, String annotation) throws IOException;
}
