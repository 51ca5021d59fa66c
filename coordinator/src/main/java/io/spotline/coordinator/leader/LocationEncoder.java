package io.spotline.coordinator.leader;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LocationUpdate;
import java.util.IdentityHashMap;

/** Serializes each location update of one scheduling pass once, however many workers receive it. */
final class LocationEncoder {
    private final IdentityHashMap<LocationUpdate, ByteString> bytesByUpdate =
            new IdentityHashMap<>();

    /**
     * Returns a message that a receiver parses as {@code message}. Its locations are unknown
     * fields, whose bytes protobuf copies to the output.
     */
    LeaderMessage encodeLocations(LeaderMessage message) {
        if (message.getLocationsCount() == 0) {
            return message;
        }
        UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
        for (LocationUpdate update : message.getLocationsList()) {
            field.addLengthDelimited(
                    bytesByUpdate.computeIfAbsent(update, LocationUpdate::toByteString));
        }
        return message.toBuilder()
                .clearLocations()
                .setUnknownFields(
                        UnknownFieldSet.newBuilder()
                                .addField(LeaderMessage.LOCATIONS_FIELD_NUMBER, field.build())
                                .build())
                .build();
    }
}
