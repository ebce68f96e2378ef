package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"
)

// ModelGraphKey is the key of a model's metadata that holds its graph. The package model/graph defines the value.
const ModelGraphKey = "fedfence.graph"

// ModelGraph names the graph that a reviewer approved, and what a device needs to train it.
type ModelGraph struct {
	// Hash is the SHA-256 hash of the value of ModelGraphKey.
	Hash        Hash   `json:"hash"`
	MemoryBytes uint64 `json:"memory_bytes"`
	// OperationCount is that for one row in one round.
	OperationCount uint64 `json:"operation_count"`
}

// String is empty for the zero value.
func (g ModelGraph) String() string {
	if g == (ModelGraph{}) {
		return ""
	}
	return fmt.Sprintf("SHA-256 %x, %d bytes of memory, %d operations per record", g.Hash[:], g.MemoryBytes, g.OperationCount)
}

// CheckModelGraph returns an error unless a model's metadata has the graph that the terms name, or neither has one.
func (t *Terms) CheckModelGraph(metadata map[string]string) error {
	switch encoded := metadata[ModelGraphKey]; {
	case t.ModelGraph == ModelGraph{} && encoded != "":
		return errors.New("model has a graph, but the terms approve none")
	case t.ModelGraph != ModelGraph{} && sha256.Sum256([]byte(encoded)) != t.ModelGraph.Hash:
		return fmt.Errorf("model has a graph with the hash %x, but the terms approve %x", sha256.Sum256([]byte(encoded)), t.ModelGraph.Hash[:])
	}
	return nil
}
