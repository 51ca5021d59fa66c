package io.spotline.scheduler.model;

import java.util.ArrayList;
import java.util.List;

/** Copy-on-write updates of short lists. */
public final class ImmutableLists {
    private ImmutableLists() {}

    public static <T> List<T> addElement(List<T> list, T element) {
        if (list.size() < 2) {
            return list.isEmpty() ? List.of(element) : List.of(list.getFirst(), element);
        }
        List<T> result = new ArrayList<>(list.size() + 1);
        result.addAll(list);
        result.add(element);
        return result;
    }

    public static <T> List<T> removeElement(List<T> list, T element) {
        if (!list.contains(element)) {
            return list;
        }
        if (list.size() == 1) {
            return List.of();
        }
        List<T> result = new ArrayList<>(list);
        result.remove(element);
        return result;
    }
}
