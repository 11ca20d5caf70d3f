# Spare collectors and chains of handovers

## Problem

A leadership [adds 45% to the collector that takes it](late-leaders.md#left-open). From about 65% of the peak, that node was overloaded for as long as the fault lasted.

## Design

A tenth of the collectors lead no partition. A leadership that must leave its node pushes the receiver's own on to a follower of that partition, and so on, until a spare collector takes the last. That adds no Raft group, message or commit.
