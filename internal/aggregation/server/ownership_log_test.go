package server

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestEachChangeOfCoordinatorIsLoggedAndCountedOnce(t *testing.T) {
	var output strings.Builder
	registry := prometheus.NewRegistry()
	log := newOwnershipLog("self", slog.New(slog.NewTextHandler(&output, nil)), registry)
	var previous *fedfencev1.Study
	for _, current := range []*fedfencev1.Study{
		{},
		{Epoch: 1, Coordinator: "self"},
		{Epoch: 1, Coordinator: "self"},
		{Epoch: 2, Coordinator: "second"},
		{Epoch: 3, Coordinator: "third"},
		{Epoch: 4, Coordinator: "self"},
		{Epoch: 6, Coordinator: "self"},
	} {
		log.recordChange(previous, current)
		previous = current
	}
	families, err := registry.Gather()
	require.NoError(t, err)
	counts := make(map[string]float64)
	for _, metric := range families[0].GetMetric() {
		counts[metric.GetLabel()[0].GetValue()] = metric.GetCounter().GetValue()
	}
	require.Equal(t, map[string]float64{"first": 1, "acquired": 2, "lost": 2}, counts)
	require.Equal(t, 3, strings.Count(output.String(), "started coordinating study"))
	require.Equal(t, 2, strings.Count(output.String(), "stopped coordinating study"))
	require.Contains(t, output.String(), "epoch=4 previous_coordinator=third")
}
