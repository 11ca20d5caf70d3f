// Package devcluster defines cluster.json, in which "tombline dev" describes its nodes.
package devcluster

import (
	"encoding/json"
	"fmt"
	"os"
)

// FileName is the name of the Description in the directory of the cluster.
const FileName = "cluster.json"

// Description is the content of cluster.json.
type Description struct {
	Nodes []Node `json:"nodes"`
}

// Node is one process.
type Node struct {
	Name          string   `json:"name"`
	Roles         []string `json:"roles"`
	PID           int      `json:"pid"`
	HTTPURL       string   `json:"http_url"`
	GRPCAddress   string   `json:"grpc_address"`
	DataDirectory string   `json:"data_directory"`
	// Command restarts the node.
	Command []string `json:"command"`
}

// Read returns the Description in the file at path.
func Read(path string) (Description, error) {
	var description Description
	content, err := os.ReadFile(path)
	if err != nil {
		return description, err
	}
	if err := json.Unmarshal(content, &description); err != nil {
		return description, fmt.Errorf("decode %s: %w", path, err)
	}
	return description, nil
}
