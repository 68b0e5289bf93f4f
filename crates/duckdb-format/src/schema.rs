//! The fields of the serialized classes whose values are only skipped or hashed.
//!
//! The comments give DuckDB's class names; see `src/storage/serialization` in its source.

use Encoding::*;

#[derive(Clone, Copy)]
pub enum Encoding {
    /// An integer or an enumeration.
    Varint,
    Boolean,
    Double,
    /// A string or other bytes, after their length.
    Blob,
    LogicalType,
    Value,
    Nullable(&'static Encoding),
    List(&'static Encoding),
    Object(Fields),
    /// A nullable pointer to an object of a class hierarchy.
    Polymorphic(Class),
}

/// Field ids and encodings, in serialization order. Any field may be absent.
pub type Fields = &'static [(u16, Encoding)];

/// A hierarchy in which field 100 selects the subclass.
#[derive(Clone, Copy, Debug)]
pub enum Class {
    Constraint,
    Expression,
    MacroFunction,
    QueryNode,
    ResultModifier,
    TableReference,
}

macro_rules! map {
    ($key:expr, $value:expr) => {
        List(&Object(&[(0, $key), (1, $value)]))
    };
}

/// Writes `Fields` as `id: encoding` pairs.
macro_rules! fields {
    ($($id:literal: $encoding:expr),* $(,)?) => { &[$(($id, $encoding)),*] };
}

pub const EXPRESSION: Encoding = Polymorphic(Class::Expression);
const EXPRESSIONS: Encoding = List(&EXPRESSION);
const NAMED_EXPRESSIONS: Encoding = map!(Blob, EXPRESSION);
const QUERY: Encoding = Polymorphic(Class::QueryNode);
const TABLE: Encoding = Polymorphic(Class::TableReference);
const MODIFIER: Encoding = Polymorphic(Class::ResultModifier);
const MACRO: Encoding = Polymorphic(Class::MacroFunction);
pub const STRINGS: Encoding = List(&Blob);
const INTEGERS: Encoding = List(&Varint);
const TYPES: Encoding = List(&LogicalType);
const VALUES: Encoding = List(&Value);
const NAMED_VALUES: Encoding = map!(Blob, Value);
const TAGS: Encoding = map!(Blob, Blob);

pub const INTERVAL: Encoding = Object(fields! { 1: Varint, 2: Varint, 3: Varint });
/// `BlockPointer`, or the offset and length of a list.
pub const INTEGER_PAIRS: Encoding = List(&Object(fields! { 100: Varint, 101: Varint }));
const QUALIFIED_NAME: Encoding = Object(fields! { 100: STRINGS });
const QUALIFIED_COLUMN: Encoding = Object(fields! { 100: Blob, 101: Blob, 102: Blob, 103: Blob });
const ORDERS: Encoding = List(&Object(
    fields! { 100: Varint, 101: Varint, 102: EXPRESSION },
));
const ARGUMENTS: Encoding = List(&Object(fields! { 100: Blob, 101: EXPRESSION }));
const SELECT: Encoding = Nullable(&Object(fields! { 100: QUERY, 101: map!(Blob, Varint) }));
const SAMPLE_OPTIONS: Encoding = Nullable(&Object(fields! {
    100: Value, 101: Boolean, 102: Varint, 103: Varint, 104: Boolean, 105: Double,
}));
const COMMON_TABLE_EXPRESSION: Encoding = Nullable(&Object(fields! {
    100: STRINGS, 101: SELECT, 102: Varint, 103: EXPRESSIONS, 104: EXPRESSIONS, 105: QUERY,
}));
const PIVOT_COLUMN: Encoding = Object(fields! {
    100: EXPRESSIONS, 101: STRINGS,
    102: List(&Object(fields! { 100: VALUES, 101: EXPRESSION, 102: Blob })), 103: Blob,
});
const UPDATE_SET: Encoding = Nullable(&Object(fields! {
    100: EXPRESSION, 101: STRINGS, 102: EXPRESSIONS,
}));
const ON_CONFLICT: Encoding = Nullable(&Object(fields! {
    100: Varint, 101: STRINGS, 102: UPDATE_SET, 103: EXPRESSION,
}));
const MERGE_ACTION: Encoding = Nullable(&Object(fields! {
    100: Varint, 101: EXPRESSION, 102: UPDATE_SET, 103: STRINGS, 104: EXPRESSIONS, 105: Varint,
    106: Boolean, 107: STRINGS,
}));

impl Class {
    /// Returns the fields of the base class after field 100, and those of the subclass.
    pub fn get_fields(self, subclass: u64) -> Option<[Fields; 2]> {
        Some(match self {
            Self::Constraint => [&[], get_constraint_fields(subclass)?],
            Self::Expression => [
                fields! { 101: Varint, 102: Blob, 103: Varint, 104: Varint },
                get_expression_fields(subclass)?,
            ],
            Self::MacroFunction => [
                fields! { 101: EXPRESSIONS, 102: NAMED_EXPRESSIONS, 103: TYPES },
                match subclass {
                    1 => fields! { 200: QUERY },
                    2 => fields! { 200: EXPRESSION },
                    _ => return None,
                },
            ],
            Self::QueryNode => [
                fields! {
                    101: List(&MODIFIER),
                    102: Object(fields! { 100: map!(Blob, COMMON_TABLE_EXPRESSION) }),
                },
                get_query_fields(subclass)?,
            ],
            Self::ResultModifier => [&[], get_modifier_fields(subclass)?],
            Self::TableReference => [
                fields! { 101: Blob, 102: SAMPLE_OPTIONS, 103: Varint, 104: Varint },
                get_table_reference_fields(subclass)?,
            ],
        })
    }
}

fn get_constraint_fields(subclass: u64) -> Option<Fields> {
    Some(match subclass {
        // NotNullConstraint
        1 => fields! { 200: Varint },
        // CheckConstraint
        2 => fields! { 200: EXPRESSION },
        // UniqueConstraint
        3 => fields! { 200: Boolean, 201: Varint, 202: STRINGS },
        // ForeignKeyConstraint
        4 => fields! {
            200: STRINGS, 201: STRINGS, 202: Varint, 203: Blob, 204: Blob, 205: INTEGERS,
            206: INTEGERS, 207: QUALIFIED_NAME,
        },
        _ => return None,
    })
}

fn get_modifier_fields(subclass: u64) -> Option<Fields> {
    Some(match subclass {
        // LimitModifier
        1 => fields! { 200: EXPRESSION, 201: EXPRESSION, 202: Varint },
        // OrderModifier
        2 => fields! { 200: ORDERS },
        // DistinctModifier
        3 => fields! { 200: EXPRESSIONS },
        // LegacyLimitPercentModifier
        4 => fields! { 200: EXPRESSION, 201: EXPRESSION },
        _ => return None,
    })
}

fn get_expression_fields(subclass: u64) -> Option<Fields> {
    Some(match subclass {
        // CaseExpression
        2 => fields! {
            200: List(&Object(fields! { 100: EXPRESSION, 101: EXPRESSION })), 201: EXPRESSION,
        },
        // CastExpression
        3 => fields! { 200: EXPRESSION, 201: LogicalType, 202: Boolean, 203: EXPRESSION },
        // ColumnRefExpression
        4 => fields! { 200: STRINGS },
        // ComparisonExpression
        5 => fields! { 200: EXPRESSION, 201: EXPRESSION },
        // ConjunctionExpression, OperatorExpression
        6 | 10 => fields! { 200: EXPRESSIONS },
        // ConstantExpression
        7 => fields! { 200: Value, 201: Object(fields! { 100: Varint, 101: Blob }) },
        // DefaultExpression
        8 => &[],
        // FunctionExpression
        9 => fields! {
            200: Blob, 201: Blob, 202: EXPRESSIONS, 203: EXPRESSION, 204: MODIFIER, 205: Boolean,
            206: Boolean, 207: Boolean, 208: Blob, 209: ARGUMENTS, 210: QUALIFIED_NAME, 211: Boolean,
        },
        // StarExpression
        11 => fields! {
            200: Blob, 201: STRINGS, 202: NAMED_EXPRESSIONS, 203: Boolean, 204: EXPRESSION,
            205: Boolean, 206: List(&QUALIFIED_COLUMN), 207: map!(QUALIFIED_COLUMN, Blob),
        },
        // SubqueryExpression
        13 => fields! { 200: Varint, 201: SELECT, 202: EXPRESSION, 203: Varint },
        // WindowExpression
        14 => fields! {
            200: Blob, 201: Blob, 202: Blob, 203: EXPRESSIONS, 204: EXPRESSIONS, 205: ORDERS,
            206: Varint, 207: Varint, 208: EXPRESSION, 209: EXPRESSION, 210: EXPRESSION,
            211: EXPRESSION, 212: Boolean, 213: EXPRESSION, 214: Varint, 215: Boolean, 216: ORDERS,
            217: Boolean, 218: ARGUMENTS, 219: QUALIFIED_NAME, 220: Boolean,
        },
        // ParameterExpression
        15 => fields! { 200: Blob },
        // CollateExpression
        16 => fields! { 200: EXPRESSION, 201: Blob },
        // LambdaExpression
        17 => fields! { 200: EXPRESSION, 201: EXPRESSION, 202: Varint },
        // PositionalReferenceExpression
        18 => fields! { 200: Varint },
        // BetweenExpression
        19 => fields! { 200: EXPRESSION, 201: EXPRESSION, 202: EXPRESSION },
        // LambdaRefExpression
        20 => fields! { 200: Varint, 201: Blob },
        // TypeExpression
        21 => fields! { 200: Blob, 201: Blob, 202: Blob, 203: EXPRESSIONS, 204: QUALIFIED_NAME },
        _ => return None,
    })
}

fn get_query_fields(subclass: u64) -> Option<Fields> {
    Some(match subclass {
        // SelectNode
        1 => fields! {
            200: EXPRESSIONS, 201: TABLE, 202: EXPRESSION, 203: EXPRESSIONS, 204: List(&INTEGERS),
            205: Varint, 206: EXPRESSION, 207: SAMPLE_OPTIONS, 208: EXPRESSION,
        },
        // SetOperationNode
        2 => fields! { 200: Varint, 201: QUERY, 202: QUERY, 203: Boolean, 204: List(&QUERY) },
        // RecursiveCTENode
        4 => fields! {
            200: Blob, 201: Boolean, 202: QUERY, 203: QUERY, 204: STRINGS, 205: EXPRESSIONS,
        },
        // CTENode
        5 => fields! { 200: Blob, 201: QUERY, 202: QUERY, 203: STRINGS, 204: Varint },
        // UpdateQueryNode
        7 => fields! { 200: TABLE, 201: TABLE, 202: EXPRESSIONS, 203: UPDATE_SET, 204: Boolean },
        // DeleteQueryNode
        8 => fields! { 200: EXPRESSION, 201: TABLE, 202: List(&TABLE), 203: EXPRESSIONS },
        // InsertQueryNode
        9 => fields! {
            200: SELECT, 201: STRINGS, 202: Blob, 203: Blob, 204: Blob, 205: EXPRESSIONS,
            206: ON_CONFLICT, 207: TABLE, 208: Boolean, 209: Varint, 210: QUALIFIED_NAME,
        },
        // MergeQueryNode
        10 => fields! {
            200: TABLE, 201: TABLE, 202: EXPRESSION, 203: STRINGS,
            204: map!(Varint, List(&MERGE_ACTION)), 205: EXPRESSIONS,
        },
        _ => return None,
    })
}

fn get_table_reference_fields(subclass: u64) -> Option<Fields> {
    Some(match subclass {
        // BaseTableRef
        1 => fields! {
            200: Blob, 201: Blob, 202: STRINGS, 203: Blob,
            204: Nullable(&Object(fields! { 1: Blob, 2: EXPRESSION })), 205: QUALIFIED_NAME,
        },
        // SubqueryRef
        2 => fields! { 200: SELECT, 201: STRINGS },
        // JoinRef
        3 => fields! {
            200: TABLE, 201: TABLE, 202: EXPRESSION, 203: Varint, 204: Varint, 205: STRINGS,
            206: Boolean, 207: EXPRESSIONS, 208: Boolean, 209: EXPRESSION, 210: Varint, 211: Varint,
            212: Boolean,
        },
        // TableFunctionRef
        5 => fields! { 200: EXPRESSION, 201: STRINGS, 202: Varint },
        // ExpressionListRef
        6 => fields! { 200: STRINGS, 201: TYPES, 202: List(&EXPRESSIONS) },
        // EmptyTableRef
        8 => &[],
        // PivotRef
        9 => fields! {
            200: TABLE, 201: EXPRESSIONS, 202: STRINGS, 203: List(&PIVOT_COLUMN), 204: STRINGS,
            205: STRINGS, 206: Boolean,
        },
        // ShowRef
        10 => fields! {
            200: Blob, 201: QUERY, 202: Varint, 203: Blob, 204: Blob, 205: QUALIFIED_NAME,
        },
        // ColumnDataRef
        11 => fields! {
            200: STRINGS, 202: Nullable(&Object(fields! { 100: TYPES, 101: List(&VALUES) })),
        },
        _ => return None,
    })
}

/// `LogicalTypeInfo`, after field 100.
pub const TYPE_INFO: Fields = fields! {
    101: Blob, 102: VALUES,
    103: Nullable(&Object(fields! {
        100: List(&Object(fields! { 100: Value, 101: Blob })), 101: NAMED_VALUES,
    })),
};

/// The subclasses of `LogicalTypeInfo` that do not affect how values are serialized.
pub fn get_type_info_fields(subclass: u64) -> Option<Fields> {
    Some(match subclass {
        0 | 1 => &[],
        // EnumTypeInfo
        6 => fields! { 200: Varint, 201: STRINGS },
        // UnboundTypeInfo
        7 => fields! { 200: Blob, 201: Blob, 202: Blob, 203: VALUES, 204: EXPRESSION },
        // LegacyAggregateStateTypeInfo
        8 => fields! { 200: Blob, 201: LogicalType, 202: TYPES },
        // AnyTypeInfo
        10 => fields! { 200: LogicalType, 201: Varint },
        // IntegerLiteralTypeInfo
        11 => fields! { 200: Value },
        // TemplateTypeInfo
        12 => fields! { 200: Blob },
        // GeoTypeInfo
        13 => fields! { 200: Object(fields! { 100: Blob }) },
        _ => return None,
    })
}

/// `CreateInfo`, between the schema and the dependencies.
pub const ENTRY_OPTIONS: Fields = fields! {
    103: Boolean, 104: Boolean, 105: Varint, 106: Blob, 107: Value, 108: TAGS,
};
pub const ENTRY_DEPENDENCIES: Fields = fields! {
    109: Object(fields! { 100: List(&Object(fields! {
        100: Object(fields! { 100: Varint, 101: Blob, 102: Blob, 103: STRINGS, 104: Blob }),
        101: Blob, 102: Object(fields! { 100: Varint }),
    })) }),
};

/// The subclasses of `CreateInfo` other than tables and sequences, by `CatalogType`.
pub fn get_entry_fields(catalog_type: u64) -> Option<Fields> {
    Some(match catalog_type {
        // CreateSchemaInfo
        2 => fields! { 200: NAMED_EXPRESSIONS },
        // CreateViewInfo
        3 => fields! {
            200: Blob, 201: STRINGS, 202: TYPES, 203: SELECT, 204: STRINGS, 205: VALUES,
            206: NAMED_VALUES, 207: Varint,
        },
        // CreateIndexInfo
        4 => fields! {
            200: Blob, 201: Blob, 202: Varint, 203: Varint, 204: EXPRESSIONS, 205: TYPES,
            206: STRINGS, 207: INTEGERS, 208: NAMED_VALUES, 209: Blob,
        },
        // CreateTypeInfo
        8 => fields! { 200: Blob, 201: LogicalType },
        // CreateTriggerInfo
        11 => fields! {
            200: Blob, 201: TABLE, 204: Varint, 205: Varint, 206: STRINGS, 207: Varint, 208: QUERY,
            209: Blob, 210: Blob,
        },
        // CreateMacroInfo
        30 | 31 => fields! { 200: Blob, 201: MACRO, 202: List(&MACRO) },
        _ => return None,
    })
}

/// `ColumnDefinition`, after the category.
pub const COLUMN_OPTIONS: Fields = fields! { 104: Varint, 105: Value, 106: TAGS };
/// `CreateTableInfo`, after the columns.
pub const TABLE_OPTIONS: Fields = fields! {
    202: List(&Polymorphic(Class::Constraint)), 203: SELECT, 204: EXPRESSIONS, 205: EXPRESSIONS,
    206: NAMED_EXPRESSIONS,
};
/// The `IndexStorageInfo` of a table's catalog entry.
pub const TABLE_INDEXES: Fields = fields! {
    103: INTEGER_PAIRS,
    104: List(&Object(INDEX_STORAGE)),
};
/// `IndexStorageInfo`.
pub const INDEX_STORAGE: Fields = fields! {
    100: Blob, 101: Varint,
    102: List(&Object(fields! {
        100: Varint, 101: INTEGERS, 102: INTEGER_PAIRS, 103: INTEGERS, 104: INTEGERS, 105: INTEGERS,
    })),
    103: NAMED_VALUES,
};
/// `RowGroupPointer`, after the deletions: the parts that its columns' metadata continues in.
pub const ROW_GROUP_PARTS: Fields = fields! {
    104: Boolean, 105: INTEGERS, 106: Boolean, 107: INTEGERS,
};

pub const STRING_STATISTICS: Fields = fields! {
    200: Blob, 201: Blob, 202: Boolean, 203: Boolean, 204: Varint, 205: Blob, 206: Varint,
    207: Varint,
};
pub const GEOMETRY_STATISTICS: Fields = fields! {
    300: Object(fields! {
        101: Double, 102: Double, 103: Double, 104: Double, 105: Double, 106: Double, 107: Double,
        108: Double,
    }),
    301: Object(fields! { 101: Varint, 102: Varint, 103: Varint, 104: Varint }), 302: Varint,
};
/// `ColumnStatistics`, after the `BaseStatistics`.
pub const DISTINCT_STATISTICS: Fields = fields! {
    101: Nullable(&Object(fields! {
        100: Varint, 101: Varint, 102: Nullable(&Object(fields! { 100: Varint, 101: Blob })),
    })),
};
/// `ReservoirSample`, before its rows.
pub const RESERVOIR_SAMPLE: Fields = fields! {
    100: Nullable(&Object(fields! {
        100: Varint, 101: Double, 102: Varint, 103: Varint, 104: Varint, 105: map!(Double, Varint),
    })),
    101: Varint, 102: Boolean, 200: Varint,
};
