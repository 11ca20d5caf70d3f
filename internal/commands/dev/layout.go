package dev

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/devcluster"
)

// The files of a development cluster, beside the data directories of its nodes.
const (
	SecretFileName = "secret"
	shapeFileName  = "shape.json"
)

const (
	controllerCount = 3
	minStorageCount = 2
	// Each node has portsPerNode ports, starting with these.
	portsPerNode   = 10
	grpcPortOffset = 0
	httpPortOffset = 1
	peerPortOffset = 2
	maxPort        = 65535
)

// Shape is the number of processes of a development cluster.
type Shape struct {
	NodeCount        int `json:"nodes"`
	StorageNodeCount int `json:"storage_nodes"`
}

// ReadShape returns the shape with which directory was last started, if it was.
func ReadShape(directory string) (shape Shape, found bool, err error) {
	data, err := os.ReadFile(filepath.Join(directory, shapeFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return shape, false, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &shape)
	}
	return shape, err == nil, err
}

func writeJSONFile(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return platform.WriteFileAtomically(vfs.Default, path, append(data, '\n'))
}

// Validate reports options with which no cluster can start.
func (o *Options) Validate() error {
	switch lastPort := o.BasePort + portsPerNode*(o.NodeCount+o.StorageNodeCount) - 1; {
	case o.NodeCount < controllerCount:
		return fmt.Errorf("--nodes is %d, expected at least %d", o.NodeCount, controllerCount)
	case o.StorageNodeCount != 0 && o.StorageNodeCount < minStorageCount:
		return fmt.Errorf("--storage-nodes is %d, expected 0 or at least %d, because each record is kept on two disks", o.StorageNodeCount, minStorageCount)
	case o.PartitionCount < 0:
		return fmt.Errorf("--partitions is %d, expected a positive number", o.PartitionCount)
	case o.BasePort < 1 || lastPort > maxPort:
		return fmt.Errorf("--base-port %d needs the ports through %d, expected 1 to %d", o.BasePort, lastPort, maxPort)
	}
	previous, found, err := ReadShape(o.Directory)
	if err != nil || !found {
		return err
	}
	// A storage node takes its name from --nodes, and its roles are fixed.
	if o.NodeCount < previous.NodeCount || o.StorageNodeCount < previous.StorageNodeCount ||
		(o.StorageNodeCount > 0) != (previous.StorageNodeCount > 0) || o.StorageNodeCount > 0 && o.NodeCount != previous.NodeCount {
		return fmt.Errorf("%s holds a cluster with --nodes %d --storage-nodes %d; it can only gain nodes at its end",
			o.Directory, previous.NodeCount, previous.StorageNodeCount)
	}
	return nil
}

func (o *Options) formatAddress(nodeIndex, portOffset int) string {
	return "127.0.0.1:" + strconv.Itoa(o.BasePort+portsPerNode*nodeIndex+portOffset)
}

// checkPortsFree keeps another cluster on the same ports from being taken for this one.
func (o *Options) checkPortsFree(nodeCount int) error {
	for nodeIndex := range nodeCount {
		for _, portOffset := range []int{grpcPortOffset, httpPortOffset, peerPortOffset} {
			listener, err := net.Listen("tcp", o.formatAddress(nodeIndex, portOffset))
			if err != nil {
				return fmt.Errorf("%w; stop the program that uses the port, or choose another --base-port", err)
			}
			_ = listener.Close()
		}
	}
	return nil
}

func (o *Options) listRoles(nodeIndex int) (roles []cluster.Role) {
	if nodeIndex >= o.NodeCount {
		return []cluster.Role{cluster.RoleStorage}
	}
	for _, role := range cluster.AllRoles {
		if (role != cluster.RoleController || nodeIndex < controllerCount) && (role != cluster.RoleStorage || o.StorageNodeCount == 0) {
			roles = append(roles, role)
		}
	}
	return roles
}

// planNodes returns the nodes of the cluster without their PIDs. The paths of o are absolute.
func (o *Options) planNodes(executable string) []devcluster.Node {
	var controllerAddresses []string
	for index := range controllerCount {
		controllerAddresses = append(controllerAddresses, o.formatAddress(index, peerPortOffset))
	}
	nodes := make([]devcluster.Node, o.NodeCount+o.StorageNodeCount)
	for index := range nodes {
		name, roles := "n"+strconv.Itoa(index+1), o.listRoles(index)
		roleNames := make([]string, len(roles))
		for roleIndex, role := range roles {
			roleNames[roleIndex] = string(role)
		}
		node := devcluster.Node{
			Name: name, Roles: roleNames, DataDirectory: filepath.Join(o.Directory, name),
			HTTPURL: "http://" + o.formatAddress(index, httpPortOffset), GRPCAddress: o.formatAddress(index, grpcPortOffset),
		}
		node.Command = []string{
			executable, "node", "--name", name, "--roles", strings.Join(roleNames, ","), "--data-dir", node.DataDirectory,
			"--join", strings.Join(controllerAddresses, ","), "--secret-file", filepath.Join(o.Directory, SecretFileName),
			"--grpc-listen", node.GRPCAddress, "--http-listen", o.formatAddress(index, httpPortOffset),
			"--peer-listen", o.formatAddress(index, peerPortOffset), "--log-file", getLogPath(o.Directory, name),
			"--expected-nodes", strconv.Itoa(len(nodes)), "--dev",
		}
		if o.PartitionCount > 0 {
			node.Command = append(node.Command, "--partitions", strconv.Itoa(o.PartitionCount))
		}
		if o.ConfigPath != "" {
			node.Command = append(node.Command, "--config", o.ConfigPath)
		}
		nodes[index] = node
	}
	return nodes
}

func getLogPath(directory, nodeName string) string { return filepath.Join(directory, nodeName+".log") }
