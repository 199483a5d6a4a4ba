package io.snaproll.sql;

/** A column of a relation or of a result. */
public record ResultColumn(String name, SqlType type) {}
