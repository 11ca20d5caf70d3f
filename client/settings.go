package client

import (
	"context"
	"net/http"
)

// The states of Health.Configuration.
const (
	ConfigurationConsistent = "consistent"
	// ConfigurationDiffers has a node with Node.DifferingSettings.
	ConfigurationDiffers = "differs"
	// ConfigurationPending waits for nodes before it fixes the settings. Nothing expires meanwhile.
	ConfigurationPending = "pending"
)

// Settings holds the values that the cluster has committed. Durations have the form of the configuration file, such as "720h".
type Settings struct {
	Retention       string `json:"retention"`
	LinkHorizon     string `json:"link_horizon"`
	StorageCopies   int    `json:"storage_copies"`
	RegroupInterval string `json:"regroup_interval"`
	RegroupDelay    string `json:"regroup_delay"`
	Window          string `json:"window"`
	RepairDelay     string `json:"repair_delay"`
}

// SettingDifference is a setting for which the file of a node had another value at its start than the cluster has.
// The values of "matching" are digests.
type SettingDifference struct {
	Name         string `json:"name"`
	FileValue    string `json:"file_value"`
	ClusterValue string `json:"cluster_value"`
}

// SettingsRequest is the body of POST /api/v1/cluster/settings. A setting that it omits keeps its value.
type SettingsRequest struct {
	Retention     string `json:"retention,omitempty"`
	LinkHorizon   string `json:"link_horizon,omitempty"`
	StorageCopies *int   `json:"storage_copies,omitempty"`
	// DryRun only describes the change.
	DryRun bool `json:"dry_run,omitempty"`
	// Confirm is required to lower a value. Without it, such a request fails with 409.
	Confirm bool `json:"confirm,omitempty"`
}

// SettingsChange describes the effect of a SettingsRequest.
type SettingsChange struct {
	Previous Settings `json:"previous"`
	Settings Settings `json:"settings"`
	// Applied is false after a dry run.
	Applied           bool `json:"applied"`
	NeedsConfirmation bool `json:"needs_confirmation"`
	// MaxExpiringRecordCount bounds the stored records that are older than a shorter retention. It counts
	// whole windows, and lacks the records of UncountedPartitionCount partitions that are not regrouped.
	MaxExpiringRecordCount  int64 `json:"max_expiring_record_count"`
	UncountedPartitionCount int   `json:"uncounted_partition_count,omitempty"`
	// Description states in words what the change deletes.
	Description string `json:"description"`
}

// ChangeSettings changes the retention, the link horizon or the number of storage copies of the cluster.
func (c *Client) ChangeSettings(ctx context.Context, request SettingsRequest) (*SettingsChange, error) {
	return requestJSON[SettingsChange](ctx, c, http.MethodPost, "/api/v1/cluster/settings", request)
}

// ClusterVersion is the response of POST /api/v1/cluster/finalize-upgrade.
type ClusterVersion struct {
	Version uint32 `json:"cluster_version"`
}

// FinalizeUpgrade raises the cluster version to the highest that the nodes support. No
// node can run an older release afterwards. It fails with 409 while a node is not upgraded.
func (c *Client) FinalizeUpgrade(ctx context.Context) (*ClusterVersion, error) {
	return requestJSON[ClusterVersion](ctx, c, http.MethodPost, "/api/v1/cluster/finalize-upgrade", nil)
}
