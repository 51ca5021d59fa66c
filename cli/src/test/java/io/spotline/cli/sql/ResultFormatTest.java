package io.spotline.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonPrimitive;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultFormatTest {
    @Test
    void distinguishesLoneNullFromEmptyStringInCsv() {
        List<List<JsonElement>> rows =
                List.of(List.of(JsonNull.INSTANCE), List.of(new JsonPrimitive("")));

        assertThat(ResultFormat.CSV.formatRows(List.of("name"), rows, /* hasHeader= */ true))
                .isEqualTo("name\n\n\"\"\n");
    }
}
