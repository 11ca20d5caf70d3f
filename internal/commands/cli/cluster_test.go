package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
)

func TestClusterCommand(t *testing.T) {
	cluster := client.Cluster{
		Nodes: []client.Node{
			{ID: "0a", Name: "n1", State: client.NodeUp},
			{ID: "0b", Name: "n2", State: client.NodeDown, Replaced: true},
			{ID: "0c", Name: "n2", State: client.NodeUp},
		},
		Partitions: []client.Partition{{Leader: "n1", UnderReplicated: true, Log: []client.Replica{{Node: "n2", State: "joining", Offset: 7}}}},
	}
	posts := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			body, _ := io.ReadAll(r.Body)
			posts <- strings.TrimSpace(r.URL.Path + " " + string(body))
		}
		_ = json.NewEncoder(w).Encode(cluster)
	}))
	defer server.Close()
	for _, test := range []struct {
		arguments, expectedOutput, expectedPost string
		expectedExitCode                        int
	}{
		{"", "down (replaced)", "", 0},
		{"status", "n2@7(joining)", "", 0},
		{"decommission n1", "", "/api/v1/nodes/0a/decommission {}", 0},
		{"decommission n2", "0b, 0c", "", exitUsage},
		{"decommission n9", "n9", "", exitNotFound},
		{"decommission 0b --disk-destroyed --attested-by ops", "", `/api/v1/nodes/0b/decommission {"disk_destroyed":true,"attested_by":"ops"}`, 0},
		{"recover 3", "Recovered partition 3", "/api/v1/partitions/3/recover", 0},
		{"add-partitions --count 8", "8 partitions", `/api/v1/partitions {"count":8}`, 0},
		{"add-partitions", "--count", "", exitUsage},
	} {
		var output bytes.Buffer
		exitCode := Run(t.Context(), NewRootCommand(), strings.Fields("cluster "+test.arguments+" --url "+server.URL), &output, &output)
		post := ""
		if len(posts) > 0 {
			post = <-posts
		}
		if exitCode != test.expectedExitCode || post != test.expectedPost || !strings.Contains(output.String(), test.expectedOutput) {
			t.Errorf("exit code = %d, request = %q, output = %q, expected %+v", exitCode, post, output.String(), test)
		}
	}
}
