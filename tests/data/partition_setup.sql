CREATE SCHEMA s;
CREATE SEQUENCE s.serial;
CREATE TYPE mood AS ENUM ('sad', 'ok');
CREATE TABLE t (id INTEGER NOT NULL, amount INTEGER DEFAULT 7 CHECK (amount < 900), label VARCHAR COLLATE nocase,
    tags INTEGER[], mood mood DEFAULT 'ok', twice INTEGER AS (id * 2));
COMMENT ON TABLE t IS 'it''s a table';
COMMENT ON COLUMN t.amount IS 'a column';
CREATE VIEW dependent AS SELECT id, amount FROM t WHERE label = 'A';
CREATE TABLE source AS SELECT range::INTEGER * 3 AS id, range::INTEGER AS amount FROM range(20);
