# Turns the reply of GET /v1/placement into a HAProxy map, from the first three hexadecimal digits of
# a shard hash to two of the shard's owners. Run it with jq --raw-output --from-file.
def format_digit: (floor % 16) as $digit | "0123456789ABCDEF"[$digit:$digit + 1];

. as $placement
| [range(.shard_count) as $id | [$placement.nodes[] | select(any(.shard_ids[]; . == $id)).node_id]] as $owners_by_shard
| range(4096) as $slot
| $owners_by_shard[$slot * $placement.shard_count / 4096 | floor]
| select(length > 0)
| "\([$slot / 256, $slot / 16, $slot | format_digit] | add) \(.[$slot % length])/\(.[($slot + 1) % length])"
