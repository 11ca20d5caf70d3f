package platform

import (
	"testing"
	"testing/fstest"
)

func TestCPUTimesOfAThrottledCgroupAreThoseOfItsQuota(t *testing.T) {
	host := CPUTimes{Busy: 20, Idle: 60, Stolen: 4}
	for limit, expected := range map[string]CPUTimes{"200000 100000\n": {Busy: 19, Idle: 1, Stolen: 1}, "max 100000\n": host, "800000 100000\n": host, "": host} {
		root := fstest.MapFS{
			"proc/self/cgroup":           {Data: []byte("1:name=systemd:/\n0::/pod\n")},
			"sys/fs/cgroup/pod/cpu.max":  {Data: []byte(limit)},
			"sys/fs/cgroup/pod/cpu.stat": {Data: []byte("usage_usec 19000000\nuser_usec 1\n")},
		}
		if actual := applyCPUQuota(root, host, 8); actual != expected {
			t.Errorf("with the limit %q the times are %+v, expected %+v", limit, actual, expected)
		}
	}
}
