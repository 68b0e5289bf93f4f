//! The pool of engine connections that have no session state and no open transaction.

use std::sync::Arc;

use parking_lot::Mutex;

use super::error::Result;
use crate::engine::{Engine, EngineConnection};

const MAX_IDLE_CONNECTIONS: usize = 64;

/// Dropping it closes it, which rolls its transaction back.
pub type Connection = Box<dyn EngineConnection>;

pub struct ConnectionPool {
    engine: Arc<dyn Engine>,
    idle: Mutex<Vec<Connection>>,
}

impl ConnectionPool {
    pub fn new(engine: Arc<dyn Engine>) -> Self {
        Self {
            engine,
            idle: Mutex::default(),
        }
    }

    pub async fn acquire(&self) -> Result<Connection> {
        let idle_connection = self.idle.lock().pop();
        match idle_connection {
            Some(connection) => Ok(connection),
            None => Ok(self.engine.connect().await?),
        }
    }

    pub fn release(&self, connection: Connection) {
        let mut idle = self.idle.lock();
        if idle.len() < MAX_IDLE_CONNECTIONS {
            idle.push(connection);
        }
    }

    pub fn clear(&self) {
        self.idle.lock().clear();
    }
}
