import java.math.BigDecimal;
import java.sql.*;
import java.util.*;

/** Prints what PostgreSQL's JDBC driver gets from a query service. Arguments: the URL and a token. */
public class JdbcClient {
    static void printRows(String label, ResultSet rows, String... columns) throws SQLException {
        var values = new ArrayList<String>();
        while (rows.next()) {
            for (var column : columns) values.add(String.valueOf(rows.getObject(column)));
        }
        System.out.println(label + "=" + String.join("|", values));
    }

    public static void main(String[] arguments) throws Exception {
        var connection = DriverManager.getConnection(arguments[0], "reader", arguments[1]);
        var catalog = connection.getMetaData();
        printRows("schemas", catalog.getSchemas(), "TABLE_SCHEM");
        printRows("tables", catalog.getTables(null, "main", "%", new String[] {"TABLE", "VIEW"}), "TABLE_NAME");
        printRows("columns", catalog.getColumns(null, "main", "prices", "%"), "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE");
        printRows("types", catalog.getColumns(null, "main", "shipments", "%"), "TYPE_NAME");
        printRows("keys", catalog.getPrimaryKeys(null, "main", "shipments"), "COLUMN_NAME", "KEY_SEQ");
        printRows("references", catalog.getImportedKeys(null, "main", "shipments"), "PKTABLE_NAME", "FKCOLUMN_NAME");
        printRows("indexes", catalog.getIndexInfo(null, "main", "carriers", false, true), "COLUMN_NAME");
        System.out.println("has_type_info=" + catalog.getTypeInfo().next());

        // From the fifth run on, the driver uses a named statement and binary results.
        var prepared = connection.prepareStatement(
            "FROM shipments WHERE id = ? AND price > ? AND sent_at > ? AND sent_at::DATE > ? AND tags[1] = ?"
                + " AND sent_at::TIMESTAMP = ? AND sent_at::TIMESTAMP::TIME = ?");
        for (int run = 0; run < 8; run++) {
            prepared.setLong(1, 7);
            prepared.setBigDecimal(2, new BigDecimal("12.499"));
            prepared.setTimestamp(3, Timestamp.valueOf("2026-01-02 12:04:04"));
            prepared.setDate(4, java.sql.Date.valueOf("2026-01-01"));
            prepared.setString(5, "a b");
            prepared.setTimestamp(6, Timestamp.valueOf("2026-01-02 12:04:05"));
            prepared.setTime(7, Time.valueOf("12:04:05"));
            printRows("prepared", prepared.executeQuery(), "id", "price", "sent_at", "size");
        }

        var statement = connection.createStatement();
        statement.setQueryTimeout(1);
        try {
            statement.executeQuery("SELECT sum(hash(range)) FROM range(10000000000000)");
        } catch (SQLException error) {
            System.out.println("cancelled=" + error.getSQLState());
        }

        connection.setReadOnly(true);
        connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        connection.setAutoCommit(false);
        statement = connection.createStatement();
        statement.setFetchSize(2);
        printRows("fetched", statement.executeQuery("FROM range(5)"), "range");
        connection.commit();
        System.out.println("is_valid=" + connection.isValid(60));
    }
}
