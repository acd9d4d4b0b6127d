//! Tests of the store through its public API.

mod blob_damage;
mod bodies;
mod cold_graphs;
mod copies;
mod crash;
mod damage;
mod files;
mod held;
mod index;
mod ingest;
mod loading;
mod lost_parts;
mod migration;
mod own_posts;
mod post_references;
mod releases;
mod repairs;
mod rows;
mod space;
mod support;
mod unsynced;
mod values;
