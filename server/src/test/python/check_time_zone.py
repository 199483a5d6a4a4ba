"""Checks psycopg in a session outside UTC. The connection comes from the PG* variables."""

from datetime import UTC, date, datetime
from zoneinfo import ZoneInfo

import psycopg

with psycopg.connect(options="-c TimeZone=asia/tokyo", autocommit=True) as connection:
    for zone_name in ["Asia/Tokyo", "America/New_York"]:
        zone = ZoneInfo(zone_name)
        assert connection.info.timezone == zone, connection.info.timezone
        # A shipment of 00:00 UTC has the previous date in New York.
        instant = datetime(2027, 1, 26, tzinfo=UTC)
        local_time = instant.astimezone(zone).replace(tzinfo=None)
        for placeholder in ["%t", "%b"]:
            for aggregate in ["SUM(sale_count)", "COUNT(*)"]:
                sql = f"SELECT ship_time, ship_time::date, {aggregate} FROM shipments WHERE currency = 'USD' AND "
                for is_binary in [False, True]:
                    rows = connection.execute(
                        f"{sql} ship_time = {placeholder} GROUP BY 1",
                        [local_time],
                        binary=is_binary,
                    ).fetchall()
                    assert [row[:2] for row in rows] == [(instant, local_time.date())], rows
                    rows = connection.execute(
                        f"{sql} ship_time >= {placeholder} GROUP BY 1 ORDER BY 1 LIMIT 1",
                        [date(2027, 1, 26)],
                        binary=is_binary,
                    ).fetchall()
                    assert rows[0][0] == (
                        instant if zone_name == "Asia/Tokyo" else instant.replace(hour=6)
                    ), rows
        connection.execute("SELECT set_config('TimeZone', %s, false)", ["America/New_York"])
print("passed")
