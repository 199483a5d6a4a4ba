"""Drives Superset's API, from a new connection to charts, on the node that PG* variables name."""

import importlib
import os
import pathlib
import tempfile
from typing import Any

with tempfile.TemporaryDirectory() as home:
    config = pathlib.Path(home, "superset_config.py")
    config.write_text(f"SECRET_KEY = {os.urandom(32).hex()!r}\nWTF_CSRF_ENABLED = False\n")
    os.environ.update(SUPERSET_HOME=home, SUPERSET_CONFIG_PATH=str(config), SCARF_ANALYTICS="false")
    superset = importlib.import_module("superset")
    app = importlib.import_module("superset.app").create_app()
    with app.app_context():
        importlib.import_module("flask_appbuilder").Model.metadata.create_all(superset.db.engine)
        superset.appbuilder.add_permissions(update_perms=True)
        security = superset.security_manager
        security.sync_role_definitions()
        security.add_user("admin", "a", "a", "a@localhost", security.find_role("Admin"), "admin")
        superset.db.session.commit()
    client = app.test_client()
    headers: dict[str, str] = {}

    def call_api(path: str, **body: object) -> Any:
        method = client.post if body else client.get
        response = method(f"/api/v1/{path}", headers=headers, json=body or None)
        assert response.status_code < 300, f"{path}: {response.text}"
        return response.json

    login = call_api("security/login", username="admin", password="admin", provider="db")
    headers["Authorization"] = f"Bearer {login['access_token']}"
    uri = f"postgresql://any:{os.environ['PGPASSWORD']}@localhost:{os.environ['PGPORT']}/snaproll"
    call_api("database/test_connection/", database_name="snaproll", sqlalchemy_uri=uri)
    database = call_api("database/", database_name="snaproll", sqlalchemy_uri=uri)["id"]
    assert "public" in call_api(f"database/{database}/schemas/")["result"]
    tables = call_api(f"database/{database}/tables/?q=(schema_name:public)")["result"]
    assert [table["value"] for table in tables] == ["revenue", "shipments"]
    dataset = call_api("dataset/", database=database, schema="public", table_name="revenue")["id"]
    for grain, bucket_count in {"P1D": 12, "P1W": 2, "P1M": 2, "P3M": 1, "P1Y": 1}.items():
        axis = {"columnType": "BASE_AXIS", "label": "day", "sqlExpression": "day"}
        metric = {"expressionType": "SIMPLE", "aggregate": "SUM", "label": "sales"}
        query = {
            "columns": [axis | {"timeGrain": grain}],
            "metrics": [{**metric, "column": {"column_name": "sale_count"}}],
            "filters": [{"col": "day", "op": "TEMPORAL_RANGE", "val": "2027-01-01 : 2027-03-01"}],
        }
        chart = call_api("chart/data", datasource={"id": dataset, "type": "table"}, queries=[query])
        rows = chart["result"][0]["data"]
        assert len(rows) == bucket_count, rows
        assert sum(row["sales"] for row in rows) == 3000, rows
print("passed")
