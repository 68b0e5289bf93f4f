//! Decides which local pages are garbage, missing or surplus. No I/O.
//!
//! The ledger keeps the set of pages that each layer names, so an update costs time in proportion
//! to the layers that changed and the pages that arrived, not to the size of the database.
//!
//! - Every local page is in `unclassified`, or in a layer's set, or was returned as garbage.
//! - A page is garbage only if it is settled, and no layer names it, in one [`LiveRoots`] (I7).

use std::collections::BTreeMap;

use pagelayer_core::{LayerRef, PageId};
use pagelayer_rpc::protocol::metadata::LiveRoots;

use crate::page_set::PageSet;

/// Whether each placement group is assigned to this node.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Assignment(pub Vec<bool>);

impl Assignment {
    pub fn contains(&self, id: PageId) -> bool {
        self.0.get(usize::from(id.placement_group().0)) == Some(&true)
    }
}

#[derive(Default)]
pub struct Ledger {
    /// The pages and chunks that each layer names, by the id of its root.
    layers: BTreeMap<PageId, PageSet>,
    /// Local pages that are not known to be both settled and named.
    unclassified: PageSet,
    assignment: Assignment,
    /// Named pages that are assigned to this node and absent from it.
    pub missing: PageSet,
    /// Local pages that are not assigned to this node.
    pub surplus: PageSet,
}

pub fn list_layers(roots: &LiveRoots) -> BTreeMap<PageId, LayerRef> {
    let databases = roots.databases.iter();
    let layers = databases.flat_map(|database| {
        database
            .manifest
            .layers
            .iter()
            .chain(&database.recovery_overlay)
    });
    layers.map(|layer| (layer.root.id, *layer)).collect()
}

impl Ledger {
    pub fn assignment(&self) -> &Assignment {
        &self.assignment
    }

    pub fn unclassified(&self) -> &PageSet {
        &self.unclassified
    }

    pub fn has_layer(&self, root_id: PageId) -> bool {
        self.layers.contains_key(&root_id)
    }

    pub fn is_named(&self, id: PageId) -> bool {
        self.layers.values().any(|pages| pages.contains(id))
    }

    /// Compares every page with a new assignment.
    pub fn set_assignment(
        &mut self,
        assignment: Assignment,
        local_pages: impl Iterator<Item = PageId>,
        is_held: impl Fn(PageId) -> bool,
    ) {
        self.surplus = local_pages.filter(|id| !assignment.contains(*id)).collect();
        self.missing = PageSet::default();
        for pages in self.layers.values() {
            self.missing |= &pages.filter(|id| assignment.contains(id) && !is_held(id));
        }
        self.assignment = assignment;
    }

    pub fn add_arrivals(&mut self, pages: &PageSet) {
        self.unclassified |= pages;
        self.missing -= pages;
        self.surplus |= &pages.filter(|id| !self.assignment.contains(id));
    }

    /// Forgets pages that the node has freed, so that it can miss them again.
    pub fn remove_pages(&mut self, pages: &PageSet) {
        self.unclassified -= pages;
        self.surplus -= pages;
    }

    pub fn add_layer(&mut self, root_id: PageId, pages: PageSet, is_held: impl Fn(PageId) -> bool) {
        // The pages of a known layer have been compared already.
        let mut new_pages = pages.clone();
        self.layers
            .values()
            .for_each(|known_pages| new_pages -= known_pages);
        self.missing |= &new_pages.filter(|id| self.assignment.contains(id) && !is_held(id));
        self.layers.insert(root_id, pages);
    }

    /// Returns the pages that have become garbage, or `None` if a layer of `roots` is unknown.
    pub fn collect_garbage(&mut self, roots: &LiveRoots) -> Option<PageSet> {
        let live_layers = list_layers(roots);
        if !live_layers.keys().all(|root_id| self.has_layer(*root_id)) {
            return None;
        }
        let mut released = PageSet::default();
        for (_, pages) in self
            .layers
            .extract_if(.., |root_id, _| !live_layers.contains_key(root_id))
        {
            released |= &pages;
        }
        self.remove_named_pages(&mut released);
        self.missing -= &released;
        self.unclassified |= &released;

        let mut garbage = self
            .unclassified
            .split_below(|epoch| roots.get_watermark(epoch));
        self.remove_named_pages(&mut garbage);
        self.surplus -= &garbage;
        self.assert_collectable(&garbage, roots);
        Some(garbage)
    }

    /// Checks page by page what the set operations computed. It holds for any `roots` and any
    /// contents of the layers.
    fn assert_collectable(&self, garbage: &PageSet, roots: &LiveRoots) {
        let root_ids = list_layers(roots).into_keys();
        let layers = Vec::from_iter(root_ids.map(|root_id| &self.layers[&root_id]));
        for id in garbage.iter() {
            assert!(
                id.sequence < roots.get_watermark(id.epoch),
                "I7: page {id} is freed before it is settled"
            );
            assert!(
                !layers.iter().any(|pages| pages.contains(id)),
                "I7: page {id} is freed while a live layer names it"
            );
        }
    }

    fn remove_named_pages(&self, pages: &mut PageSet) {
        self.layers
            .values()
            .for_each(|named_pages| *pages -= named_pages);
    }
}
